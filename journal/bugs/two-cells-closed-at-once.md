# Two `close-cell`s at once closed every cell

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

Both exited with 0, and every create got a 503.

## Cause

Each looked at the other cells before it wrote, and etcd compares only the cell's own record.

## Fix

It looks again after it has written. If no other cell is open, it reopens its own and refuses.

## Test

`two_cells_that_are_closed_at_once_leave_one_open`.

## Cost

Both may be refused, and creates fail for that moment. If etcd or the host fails before it has reopened, give `close-cell --undo`.
