# A host that returned after its loss was accepted could commit a second log in one era

**State:** fixed. **Found by:** an independent review (two seeds).

## How it showed

In seeds 88103634 and 88104087 of `--mix restarts,forget,losses`, one era had two committed logs. Other disks had been damaged or restored, and in both an operator had accepted the loss of those turns.

## Cause

A survey compared the logs, and took no notice of which era each replica was in.

In the first seed, a host that had been in the returning host's era was restored from a backup. It began a new era on a slower clock, so that one came
out lower. Having taken part since its start, it counted as a replica that had forgotten nothing. So it vouched for the returning host's damaged log,
which went on in the old era without its lost entries. With a sound disk, that log would have replaced the turns of the later order.

In the second, the host returned before the new era had a leader, and so before it had an entry. Its own log was the best. It took that
log and the highest term, and so brought committed entries into an era whose other replicas could elect a leader without them.

## Fix

The rules are in `recovery/eras.rs`.

- A replica in an era that the best log has bypassed may have forgotten that log's era, unless it is the very incarnation that was invited. It vouches for nothing, and counts as a disk in doubt.
- If most of the best log's voters are such replicas, their order was the later one whatever its date. The log is then [a rival](fast-clock-lets-an-earlier-order-prevail.md), and an operator chooses.
- A replica joins an era that has no entries only with the log that its replicas have. With any other it begins a further era, and the two are ranked by their logs, as terms are.
- If the two logs have different voters, each might elect a leader. So the survey asks the new era's voters, and waits for their election if a majority of them is running.

We did not open each era with an entry. A learner begins an era too, while the voters play on, and its log would then outrank their turns.

## Test

The stories `a_longer_log_does_not_join_an_era_that_began_from_a_shorter_one`, `a_longer_log_with_other_voters_does_not_overtake_an_era_that_is_about_to_play` and
`an_order_does_not_prevail_if_most_of_its_voters_have_since_gone_on_in_a_lower_era`, and `a_replica_in_an_era_that_the_best_log_bypassed_does_not_vouch_for_it`.
The two seeds are `hosts_that_are_given_up_beside_disks_that_forget_change_no_turn` and `hosts_that_are_given_up_beside_disks_that_forget_change_no_turn`.
The model has `early-return` and `early-return-of-other-voters`, which fork without the last two rules.

## Cost

An answer to a survey says whether its replica is running, which changes its layout. A replica that was cut off between beginning an era and following its
peers into theirs vouches for nothing until it has followed, so its group may meanwhile wait for one more host. If another of its disks is wiped just then, it stops for `accept-damage`.
