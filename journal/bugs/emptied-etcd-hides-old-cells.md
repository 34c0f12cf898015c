# A new cell omits the older cells from searches, listings and `health --all` if etcd loses its data while the cell is added

**State:** open, and no fix has been finished. **Found by:** an independent test of the operator's tools (YO3).

## How it showed

A new cell omits the older cells from searches, listings and `health --all` if etcd loses its data while the cell is added. That lasts until those cells have written to etcd again.

## Cause

Reads use `ensure_cells_known`, in `members.rs`, and only keyed creates ask whether a confirmed cell is known.

## Fix

It is proposed that reads which name no cell ask that too.

## Test

None.
