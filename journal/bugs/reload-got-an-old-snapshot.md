# A reload took the snapshot from before its bug

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

With slow uploads, an outvoted game loaded an old snapshot, met its bug again and played from the seed. It spent its three reloads within seconds, and ended on a false hash.

## Cause

A leader that has the snapshot before waits only 0.9 s for an upload. The client had given up its world by then, and took whatever came.

## Fix

The client keeps its world until the awaited snapshot has been downloaded. If it is offered an older one, or none, it plays on and asks again, for the rest of the match. Only a snapshot that was taken counts as a reload.

## Test

`a_reload_that_is_offered_an_old_snapshot_or_none_plays_on_and_asks_again`, and its twin in `web/test/resync.test.ts`.

## Cost

Each request that is too early costs the outvoted game two connections, and stops it for as long as the leader waits for the upload.
