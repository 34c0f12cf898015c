# A joiner waited for a silent bucket, though a seat had its snapshot

**State:** fixed. **Found by:** an independent reading of the archive's code.

## How it showed

The joiner waited for 10 s, and then started from the seed.

## Cause

No seat was asked for a snapshot that is in the archive until reads had failed for 5 s, and a read that hangs does not fail.

## Fix

The seats are asked as well once a read has taken 2 s.

## Test

`a_joiner_gets_a_seats_copy_of_a_snapshot_while_the_archive_is_silent`.

## Cost

A slow read may cost a player an upload.
