# One key can use up the bookmarks that another needs to read the feed

**State:** open. **Found by:** an independent tester of the archive.

## How it showed

A feed had 5,000 streams. A read-only key sent 60 cursors with made-up positions. A backend that then read from the start got a 503 at every host, and `health` passed. No result was lost.

## Cause

A host saves [only so many bookmarks](bug-the-feed-refuses-a-long-cursor.md), whoever asks. A reader needs one only beyond about 3,300 streams, each of which is one run of a host in the last 14 days.

## Fix

None yet. Each key would need its own allowance, and the host that reads the feed is not told the key. Revoke the key that does it, and wait five minutes.

## Test

`the_bookmarks_of_earlier_readers_do_not_shut_out_the_next` shows the cause, and is expected to fail.

## Cost

None.
