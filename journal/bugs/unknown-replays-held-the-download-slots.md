# After a power cut, requests for unknown replays shut a key out of all replays

**State:** fixed before any release. **Found by:** an independent review of the changes to holds.

## How it showed

A request for a replay that a group could not deny took 8 s, and held one of its key's 16 download slots. At five a second, sound replays got a 503.

## Cause

The download took `Refusal::MayBeLost` for a failover, and asked again every 250 ms.

## Fix

After that refusal, the archive is searched once.

## Test

`a_leader_is_not_asked_again_and_again_for_a_replay_that_it_says_may_be_lost`.

## Cost

None.
