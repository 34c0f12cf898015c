# A power cut released an ended match before its readers had finished

**State:** fixed. **Found by:** an independent review.

## How it showed

A match ended by itself in a group with no other running match, and was archived. After a power cut it left its replicas at once, so a client that
was still reading got `NoSuchMatch`.

## Cause

A replica saves its commit index with the next entry, and there was none. So the hold doubted the ending, found the match in the archive, and took the log for a backup's.

## Fix

A leader logs one more entry when it sees that a match is over, half a second before it begins to archive it.

## Test

`an_archived_match_still_lingers_for_its_readers_after_a_power_cut`.
