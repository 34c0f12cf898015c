# Each unknown id could cost a replica 2,400 hashes

**State:** fixed. **Found by:** a review of the changes to holds.

## How it showed

By reading. Any caller could spend a replica thread's time with made-up ids of an old group that had had a hold.

## Cause

The mark of each of the last 2,400 hours was hashed anew for each id.

## Fix

The marks are kept, and made again only when the hour or the holds have changed.

## Test

`further_unknown_ids_cost_no_hash`, `the_whole_marks_follow_the_hours_and_the_holds`.

## Cost

Up to 12 KiB for each such group.
