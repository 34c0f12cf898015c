# A move of the archive turned one damaged copy into a lost replay

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

One bit had flipped in one host's copy of a replay. The operator moved the archive into a bucket by the runbook, and that copy was the one which got there. `health` passed, the old folders
were deleted with their two good copies, and the replay was a 503 for good.

## Cause

`accept-archive` checked only that all hosts find the same place. A bucket is never scrubbed, and `health` waits for only 3 s of a folder's scrub.

## Fix

After every `accept-archive` that is a move, the host with the lowest id reads every object in its store and checks it. `health` fails until none is damaged, and names one that is. The roster records the end of that,
so it happens once for each move. A file that was never copied cannot be missed this way, unless it is a batch of the feed.

## Test

`health_passes_after_a_move_only_once_every_object_has_been_read_back`.

## Cost

After such an order, `health` fails for as long as it takes to read the archive at up to 50 MB a second: over an hour for 200 GB. A bucket charges for those reads. If that host restarts, the reading begins again.
Matches are played, archived and served meanwhile. The roster has a new member.
