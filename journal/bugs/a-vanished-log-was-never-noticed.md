# A write-ahead log that was deleted under a running host was never noticed

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

The files of one host's log were deleted while it ran. It went on counting towards majorities, and `health` passed. The loss of one more disk then stopped every group.

## Cause

Writes and syncs succeed on a file that has no name, and the scrub looks only at segments.

## Fix

Every two seconds the log's thread checks that each file in use still has its name, and that the newest is the one which it has open. If not, the disk counts
as failing: the host saves nothing more, `health` names it, and its own log says to restart it. It then recovers like any host whose disk has forgotten.

The directory's other files hold no turns, and are not checked. A start does without the floor and the ceiling, and writes the owner and the format again.

## Test

`a_log_whose_files_are_gone_counts_as_failing_until_they_are_back`.

## Cost

A few calls of `stat` every two seconds. The host needs a restart, or it is replaced like any other whose disk has failed.
