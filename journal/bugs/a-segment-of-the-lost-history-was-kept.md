# A host that returned kept a segment of the lost history, under a number in use

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

A leader was cut off just before a compaction, and the other two went on. One of those was wiped and the other accepted as lost, so the group went on from the deposed leader's log.
The lost host then returned and caught up. One of its segments still had the turns that were given up, which it would have sent to joiners and put in the replay.

## Cause

Each era numbers its segments apart from every other. But a new era also commits the last entries of the log that it begins from, and a `Compact` among those has a number of the old era, which
the lost history had used too. A replica that copied a log fetched only the segments of which it had no file.

## Fix

A checkpoint names the last entry of each segment. A replica that takes up a log of a later era than the first deletes each file whose last entry differs in its own checkpoint. A file that its own checkpoint
does not name, as when its log is gone, is fetched again, and used only if no peer has that segment.

A second tester had the host give its file to a peer before it had taken up the new log, and then fetch it back. So after a loss a request for a segment names that last entry too.
A holder sends its file only if its own checkpoint agrees. A file that no checkpoint vouches for is asked for only once every other holder has said that it has none, or is accepted as lost.
[Damaged copies needed a further fix](a-segment-of-the-lost-history-passed-for-mended.md).
Both have been replaced, at none of the cost below: [a segment's name now says which history it is from](the-last-file-of-a-number-may-be-of-the-lost-history.md).

## Test

`a_host_that_returns_keeps_no_segment_of_the_lost_history_under_a_number_in_use`, `a_host_that_returns_gives_no_peer_a_segment_of_the_lost_history`, `a_segment_that_no_log_names_is_used_if_it_is_the_last_copy`.

## Cost

Once a group has gone on after a loss, a host that loses its log and keeps its segments fetches them all again. Its files do not spare a peer the wait for a holder that is down. Two messages between hosts changed.
