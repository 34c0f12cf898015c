# With a bucket, the feed stopped answering after some hundreds of restarts

**State:** fixed. **Found by:** an independent review (S16).

## How it showed

With 500 streams and listings of 40 ms, no request to the feed was answered in 30 s.

## Cause

Every stream was listed for every request, one after another.

## Fix

Streams are listed 32 at a time, in a random order, for at most 10 s. If some were not reached, the page has what was
found, or else is a 503. A page that has events also ends after 15 s.

## Test

`a_long_download_succeeds_and_many_streams_are_listed_in_time`.

## Cost

The answer to a listing between hosts has changed its layout.
