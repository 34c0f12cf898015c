# A cell that was kept to format 1 confirmed itself

**State:** fixed. **Found by:** an unsteady test of such a cell.

## How it showed

`admin init` was at times refused as "already founded". Before any `admin init`, a gateway took an idempotency key, which a cell that etcd had forgotten might hold.

## Cause

Format 1 has no place for `CellRecord::is_provisional`. Nodes with `format_max = 1` gossiped in that format, so the copy of a record counted as confirmed, and outranked the original.

## Fix

Gossip uses the newest format of the two builds, whatever `format_max` says. What the cell stores keeps its format.

## Test

`a_cell_that_is_kept_to_format_1_does_not_confirm_itself`.

## Cost

None. A node of d10dfc9b, or one of a02fbb64 with that setting, still passes a record on as confirmed.
