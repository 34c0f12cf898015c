# A cell with the wrong store became a lost cell's successor

**State:** fixed. **Found by:** an independent test of the store, and one of the operator's tools.

## How it showed

Cell 1 had moved out of cell 0's store, and was lost. Cell 0 took the order, and turned an archived result into an abort from a stale copy. It also took the order while it could not read its own store.

## Cause

A cell counted as sharing a store if that had the lost cell's mark, which a move leaves behind. An unknown answer counted as yes.

## Fix

Each cell says when the lost one last stored a high-water mark in its store, and only the latest may succeed it. A cell that finds nothing of the lost one, or cannot look, is refused while another has it or cannot read its store.
At first any cell's unreadable store refused the order. The independent test showed that this kept the right cell waiting for an unrelated outage. A silent cell refuses nothing, or two lost cells would block each other.

The cell's mark in etcd would need no clock. But a cell that was lost before its upgrade has published none, and a copy of a store has the same mark.
What is left: a move shortly before the loss is misjudged if the stores' clocks differ by more than that time, and a stale store still serves if no cell can read the right one.

## Test

`a_cell_that_has_only_the_store_which_the_lost_one_has_left_is_not_its_heir`.

## Cost

Among three cells or more, the order may have to wait for a store. It takes a new call of format 5. A cell of 0.4 gives no date, so it counts only against a store that has nothing of the lost cell.
