# A match that went on from a replay inherited its divergences

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

A duel in which one seat had lied was resumed by two honest games. Both were told that they were out of sync, and the new match had a divergence in its status and in the feed.

## Cause

The room and the SDKs took the recorded log's `Diverged` events for the new match's own.

## Fix

The room keeps none of them for its status. A client learns that turns were recorded only from the `Started` that follows them, which comes after it has caught up.
So the SDKs hold the notice for a flag among the old turns until they have played a new one, or the last, and drop it at a `Started`.

## Test

`the_flags_of_a_recorded_log_are_not_the_new_matchs`, `a_joiner_is_told_of_an_old_flag_unless_it_was_raised_before_the_match_started_again` and its twins in `client.test.ts`.

## Cost

A joiner is told only of the first old flag, and in a pause only once that ends. A spectator whose delay reaches back into the recorded turns sees them as if they were live, flags included.
