# A live copy that is behind can lose turns that it had

**State:** open. **Found by:** the control plane's simulation, with a store that refuses or denies writes.

## How it showed

A group's copy had 41 turns of a young match. After the leader's next write it had 11.

## Cause

A list holds each match's last turns itself, and only the newest list counts. After a failed write, a leader stores its list at once, with the oldest segment that the store lacks.
The turns that were in the list before may by then be in a later segment, which waits its turn. If the cell is lost before that is stored, the rescue keeps fewer turns than it would have a moment earlier. The loss is at most one list's turns, and the hosts' disks have them all along.

## Why it is open

To hold each list back until its segments are stored would hide new matches and results from a rescue for as long as the copy is behind. A rescue could read older lists too, if leaders kept them until then. Neither has been tried.

## Test

`a_list_that_is_stored_ahead_of_its_segments_drops_no_turns` is expected to fail.
