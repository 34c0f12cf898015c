# Two cells each took itself for the only one of its region

**State:** fixed. **Found by:** an independent review, on real processes.

## How it showed

Two cells opened a region together, while their watches of etcd hung. A create that named the region made a match in one, and its retry made a second in the other.

## Cause

[The argument for keys](../idempotency.md) needs one of any two lists of cells to contain the other. But a host took in the record that it had just written, without the earlier ones that its watch still owed.
For keys that name no region an older cell is in both lists, and refuses one of them. A new region has no such cell. The simulation draws only lists that are in order.

## Fix

After a write, the host reads all the records, and takes its own from there.

## Test

`two_cells_that_open_a_region_together_make_one_match_for_a_key`.
