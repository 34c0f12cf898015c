# An outvoted game stood still while its snapshot was uploaded

**State:** partly fixed. **Found by:** an independent test of the clients.

## How it showed

With home uplinks, a game that asked for its reload played nothing for 14 to 47 s. After a declined reload, Rust's client also took a second longer to leave a hung edge.

## Cause

The room holds a request while an upload is on course, as for any joiner. A declined reload kept the patience of a download.

## Fix

Both SDKs play on once their edge has had nothing to offer for a second, and ask again later. That resets the patience. The fourth such request waits, since a review found that a game never reloaded if uploads outlasted two intervals between snapshots.

## Test

`a_reload_does_not_stand_still_while_its_snapshot_is_uploaded`, its twin in resync.test.ts, and `a_declined_reload_leaves_no_patience_for_a_silent_edge`. All failed without the fix.

## Cost

Such a game may stay out of sync for up to a minute longer, and still stands still if the upload is slow enough. That is part of the known issue `slow-uploads`.
