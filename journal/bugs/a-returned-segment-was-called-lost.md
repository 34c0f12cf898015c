# Turns were called lost for 10 s after a disk that had them had returned

**State:** fixed. **Found by:** the simulator, as seed 1070047218 of `--mix churn,forget`.

## How it showed

Every copy of a segment was damaged or missing, and each host had said so. One then restarted on a backup that had it. For six more seconds its leader told joiners that those turns were lost. The seed fails at 6a5aa35d too.

## Cause

A holder's word that it lacks a segment stood until the next round of asking, 10 s later, though it had restarted meanwhile.

## Fix

A holder that begins another incarnation counts as unheard, and is asked again at once. Joiners wait for its answer.

An independent review then showed that a restart with no reboot keeps the incarnation. So a joiner or a request for a replay is now refused only after a round of asking that began after it came
(`storage/refusals.rs`). The request starts that round, and those that come together share one.

## Test

`no_turn_is_called_lost_once_a_disk_that_has_it_is_back` plays the seed, which failed before. `a_joiner_is_not_sent_away_once_a_host_has_restarted_with_the_segment` and `no_replay_is_refused_once_a_host_has_restarted_with_the_segment` cover the restart.

## Cost

One more round of asking for each lost segment when a holder reboots. If it still lacks the segment, joiners and requests for the replay may wait 10 s before they are refused again. If it stops before it answers, joiners wait for it or for an order.
