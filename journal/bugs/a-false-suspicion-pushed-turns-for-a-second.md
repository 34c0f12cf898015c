# A false suspicion pushed turns for a whole second

**State:** fixed. **Found by:** [the trials on 20 machines](../what-the-league-pays-for.md#a-false-suspicion).

## How it showed

A machine stood still for 150 ms. The cell's other edges then sent 15 turns to each of its 1,500 players, for a second after it had come back. In one run the cell went on to shun four nodes in turn, and its p99 was 813 ms.

## Cause

Only a player's `Fetch` ended a push early. Nothing took a suspicion back.

## Fix

An edge pings the suspected host at once, and ends the push at the answer. The ping must be newer than the suspicion and on the same connection, so neither buffered bytes nor a restarted host can end it. Nor can a host that says it is cut off.

**The cost.** If a host answers while its own edge is stuck, or it has lost only some peers, its players' alarms must ask for the turns, which is 140 ms later. A gateway is not pinged, so its pushes last as before. No format changed.

## Tests

`a_push_ends_once_the_suspected_host_answers_and_the_player_can_still_fetch` fails without the fix. `a_push_goes_on_after_a_dead_hosts_last_answer_and_those_of_one_that_is_cut_off` holds its limits.
