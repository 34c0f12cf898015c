# One key could use up the bookmarks that another needed to read the feed

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

A feed had 5,000 streams. A read-only key sent 60 cursors with made-up positions. A backend that then read from the start got a 503 at every host, and `health` passed. No result was lost.

## Cause

A host saved [only so many bookmarks](the-feed-refuses-a-long-cursor.md), whoever asked. A reader needs one only beyond about 3,300 streams, each of which is one run of a host in the last 14 days.

## Fix

The host that reads the feed is told the name of the key, and each key has an allowance of its own.

## Test

`the_bookmarks_of_earlier_readers_do_not_shut_out_the_next`. It was an expected failure, and now names each reader's key.

## Cost

The call between nodes has one more field. The bound on what bookmarks store is now for each key.
