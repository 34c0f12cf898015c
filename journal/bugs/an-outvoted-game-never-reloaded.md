# An outvoted game never reloaded if uploads outlasted their votes

**State:** fixed. **Found by:** a review.

## How it showed

An upload that took over five intervals between snapshots was never served. A game also stood still for the upload at its fourth request.

## Cause

The room served only snapshots whose votes it still kept. Each request of a client asked for the newest, and so could begin another upload.

## Fix

The room serves the newest uploaded winner until that is withdrawn. Both SDKs repeat a request that they gave up, so the upload finishes while the game plays on. Only the tenth such request waits, in case it is the edge that is slow.

## Test

`a_snapshot_whose_upload_outlasts_its_vote_is_served_until_it_is_withdrawn`, `a_reload_keeps_asking_for_the_upload_under_way_and_waits_for_it_only_after_a_minute`, and its twin in `web/test/resync.test.ts`.

## Cost

Such a game loads an older snapshot, and has more turns to play again.
