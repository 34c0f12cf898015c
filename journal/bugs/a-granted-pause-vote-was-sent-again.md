# The SDKs sent a pause vote again that was granted while they were away

**State:** fixed. **Found by:** an independent tester of the clients, by reading.

## How it showed

A player asked for a pause, and lost its edge before `Paused` came. It asked again on every later connection, even after the match had resumed. If all players did, it paused again.

Also, after a recorded log that ended in a pause, no turn ever counted as late, so the standby was never asked for one.

## Cause

The SDKs forgot a vote only for a live `Paused`, and repeated it before the missed turns had come. And they took only `Resumed` for the end of a pause.

## Fix

A vote is forgotten for any turn that closed after it was first sent, and is repeated only once the missed turns have come. `Started` ends a pause too.

A second tester found that a vote to pause which was made during a pause came back too. `Resumed` now ends either kind of vote, as it does in the room.

## Test

`a_vote_to_pause_that_was_made_in_a_pause_is_not_sent_again_after_it` and its twin in TypeScript;
`a_pause_vote_is_sent_again_only_if_the_missed_turns_have_not_granted_it`, `a_start_ends_the_pause_in_which_a_recorded_log_stopped`, and their twins in TypeScript.

## Cost

A vote that was lost with its connection is repeated a little later.
