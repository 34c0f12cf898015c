# A learner whose rival log was accepted stayed for ever

**State:** fixed. **Found by:** an independent review (seed 88100419).

## How it showed

After two accepted losses, a learner had the best log of an era that the voters had left. `accept-damage` had it take that log up in a new era, where it stayed without a leader. The group itself played on.
By reading, `health` would call the group leaderless.

## Cause

Only a Raft message drew a replica into a later era, and a learner sends none. It only asks whether it is still a member, and rightly ignores
a dismissal from an earlier era. The same held for a former member with the last log of its era.

## Fix

That question now says where the log ends. A running replica that hears of entries of a later era makes a survey, as it does after a Raft message.
So the log that the operator chose prevails. A later term alone does not count, since a learner may take one while its group plays on.

## Test

The story `voters_follow_a_learner_whose_rival_log_an_operator_has_chosen`, and the seed in `hosts_that_are_given_up_beside_disks_that_forget_change_no_turn`.

## Cost

The layout of that message changed.
