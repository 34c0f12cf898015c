# A replay that needed over 30 s to come from the bucket could never be downloaded

**State:** fixed. **Found by:** an independent review (S15).

## How it showed

A steady transfer of 40 s ended in a 503 every time.

## Cause

The bucket's client had a limit of 30 s on a whole request.

## Fix

The limit is now on silence.

## Test

`a_long_download_succeeds_and_many_streams_are_listed_in_time`.

## Cost

None.
