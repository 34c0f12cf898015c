# The last file of a segment's number may be of the lost history

**State:** open. **Found by:** an independent tester of the core.

## How it showed

[A segment's number has been used twice](bug-a-segment-of-the-lost-history-was-kept.md), and the lost host returns with its segments and without its log. Every copy of the right segment is gone,
has a damaged index, or is on a host that is accepted as lost. The group takes the returned host's file, and serves turns of the lost history. `health` passes.
By reading, the host also goes on with its file if the segment's damage has been accepted, until a peer's pieces arrive.

## Cause

A segment's file does not say which history it is from. Only a checkpoint or [another copy's index](bug-a-segment-of-the-lost-history-passed-for-mended.md) can tell, and neither is left.

## Fix

None yet. Refusing such a file would lose the last copy of a right segment, which is far likelier. The fix is to put the segment's last entry in its index, which changes the format of every segment.
Until then, wipe a host that has lost its log before it returns from an accepted loss.

## Test

`a_segment_of_the_lost_history_is_not_used_though_it_is_the_last_of_its_number`, which is expected to fail.

## Cost

None.
