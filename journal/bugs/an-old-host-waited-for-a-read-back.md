# After a move in format 3, a host of 0.3 never passed `health`

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A cell that `format_max = 3` kept open to a rollback moved its archive, and one host was rolled back. It waited for ever for the archive to be read back.

## Cause

0.3 leaves that reading to the lowest host. Later builds do not read an archive back, and did not say so.

## Fix

A host reports each move as read back, in its answers and in `archive-id`. The manual asks for a tool that verifies its copies instead.

## Test

`a_move_is_recorded_and_reported_as_read_back_for_hosts_of_format_3`.

## Cost

None.
