# After thousands of restarts, the feed refused its own cursor

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

After 1,371 restarts of hosts, the cursor had 16,804 bytes, and got a 431 over HTTP/2. A new cursor grew to the same length. No result was lost, but none could be read until streams had expired.

## Cause

The cursor has 14 bytes for each stream. Each run of a host that archives a match leaves one, for 14 days. HTTP/2 took 16 KiB of headers, and HTTP/1.1 64 KiB.

## Fix

Both now take 64 KiB, which is about 4,600 streams, and as much as our HTTP library allows in a URL.

A cursor that would pass 48 KiB is saved in the archive as a *bookmark*. The reader gets its name, and from then on carries only the positions that have changed.
A bookmark expires with the feed, after all that it has passed. If it is lost sooner, events come again, and none is skipped.
The read-only key must not fill the archive. So a bookmark has only streams that exist, and is named by its contents, and a host saves 20 at once and then one in five minutes.

Shorter numbers for streams could collide, and so skip results. A digest of the streams that are read would change whenever one expires, and all would be read again.

## Test

`the_feed_takes_its_cursor_after_thousands_of_restarts`, `the_feed_takes_its_cursor_however_many_restarts_there_were`. The second used to send a cursor of its own making,
which no URL can hold. It now reads a feed of 5,000 streams with the cursors that it is given.
`a_cursor_that_is_made_up_is_not_saved`, `a_host_saves_only_so_many_bookmarks_at_once`, `a_bookmark_takes_nothing_of_a_disks_reserve`.

## Cost

A request over HTTP/2 may hold 48 KiB more. Beyond about 3,300 streams, each page reads a bookmark, and a page that must save one is a 503 while the archive takes no writes, or that allowance is used up.
