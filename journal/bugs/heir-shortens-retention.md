# An heir expires a lost cell's replays by its own, shorter retention

**State:** fixed. **Found by:** a review of the archive.

## How it showed

After `retire-cell --accept-loss`, the heir deleted replays that were whole in its archive, and that their own cell would have kept.

## Cause

That flag skips the comparison of retentions, and an heir sweeps every cell's replays by one retention. A cell's own is recorded only by `close-cell`,
so a lost cell's is unknown. So is that of a closed cell whose hosts were restarted with a longer one, and never reached etcd again.

## Fix

Each host's retention is in the store. An heir sweeps each cell's replays by the longest of that cell's, and keeps for ever those of a cell that recorded none.

## Test

`an_heir_keeps_each_retired_cells_replays_by_that_cells_retention_or_else_for_ever` and `an_heir_expires_what_it_has_inherited_by_the_retired_cells_retention`.
