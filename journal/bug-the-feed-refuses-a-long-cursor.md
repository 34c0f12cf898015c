# After thousands of restarts, the feed refuses its own cursor

**State:** open. **Found by:** an independent tester of the clients.

## How it showed

After 1,371 restarts of hosts, the cursor had 16,804 bytes, and got a 431 over HTTP/2. A new cursor grew to the same length. No result was lost, but none could be read until streams had expired.

## Cause

The cursor has 14 bytes for each stream. Each run of a host that archives a match leaves one, for 14 days. HTTP/2 took 16 KiB of headers, and HTTP/1.1 64 KiB.

## Fix

In part: both now take 64 KiB, which is about 4,600 streams, and as much as our HTTP library allows in a URL.

A cure needs a cursor of bounded size. Shorter numbers for streams could collide, and so skip results. A digest of the streams that are read would change
whenever one expires, and all would be read again. What is left to try is to keep long cursors in the archive.

## Test

`the_feed_takes_its_cursor_after_thousands_of_restarts`. `the_feed_takes_its_cursor_however_many_restarts_there_were` is expected to fail.

## Cost

A request over HTTP/2 may hold 48 KiB more.
