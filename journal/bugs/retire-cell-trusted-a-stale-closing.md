# `retire-cell` trusted a stale `close-cell`

**State:** fixed, if the changed host reaches etcd before it stops. **Found by:** an independent test of the operator's tools.

## How it showed

After `close-cell`, a cell lengthened its retention or moved its archive. `retire-cell` succeeded, and the heir deleted the replays or gave 404s for them.
Both orders also succeeded while a move had left a damaged copy, and `health` then passed, which is the signal to delete the good one.

## Cause

What `close-cell` had found stayed in etcd whatever the cell did later. It also did not look at the reading back that follows a move.

## Fix

`accept-archive` first takes the cell's record from empty back to closed. So does a host that keeps replays longer than the record says, or sees none of its tokens.
`close-cell` waits until a move has been read back.

A host that starts with a longer retention and stops again without reaching etcd cannot do that. It was part of [`heir-shortens-retention`](heir-shortens-retention.md).

## Test

`a_cell_that_has_lengthened_its_retention_since_it_was_closed_is_not_retired`, `a_cell_that_has_moved_its_archive_since_it_was_closed_is_not_retired`
and `a_cell_is_not_closed_while_its_move_has_left_a_damaged_copy`.

## Cost

One more `close-cell` after such a change, even if `accept-archive` was then refused. Accepting the move of a closed, empty cell needs etcd.
