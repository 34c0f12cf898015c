# The last file of a segment's number may be of the lost history

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

[A segment's number has been used twice](a-segment-of-the-lost-history-was-kept.md), and the lost host returns with its segments and without its log. Every copy of the right segment is gone,
has a damaged index, or is on a host that is accepted as lost. The group takes the returned host's file, and serves turns of the lost history. `health` passes.
By reading, the host also goes on with its file if the segment's damage has been accepted, until a peer's pieces arrive.

## Cause

A segment's file did not say which history it is from. Only a checkpoint or [another copy's index](a-segment-of-the-lost-history-passed-for-mended.md) could tell, and neither was left.

## Fix

A segment is named after the term of the `Compact` entry that closed it, as well as its count. A term has one leader and one log, so two histories never share a name, and a file of the lost one is
never asked for, read or sent. It is deleted at the next compaction, like any file that no checkpoint names.

Putting the segment's last entry into its index was considered. It would fail where the index is damaged, and every read would have to check it.

The two earlier fixes compared copies and checkpoints, and their code is gone: suspect files, copies taken as a last resort, and two of the three ways to install one. So are three flaws that were seen
in it by reading. An I/O error passed for a missing index, refused pieces counted as received, and recovery's wait for a suspect file had no test.

A host that still runs in the lost history has no use for the new one's segments, and would have called them obsolete, which ends the wait for other holders. A request now carries the asker's term, and a host of
an earlier era says only that it lacks the file.

## Test

`a_segment_of_the_lost_history_is_not_used_though_it_is_the_last_of_its_number`, and `a_host_of_a_lost_history_calls_no_segment_obsolete`.
The stories' fake disk fails any test in which two segments have one name.

## Cost

The names and indexes of segment files, checkpoints, one command and the messages about segments changed. A checkpoint takes one more byte for each block of a room, and some more after an accepted loss.
A host that loses its log after an accepted loss no longer fetches its segments again.
