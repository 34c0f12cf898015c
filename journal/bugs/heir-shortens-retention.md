# An heir expires a lost cell's replays by its own, shorter retention

**State:** open. **Found by:** a review of the archive.

## How it showed

After `retire-cell --accept-loss`, the heir deleted replays that were whole in its archive, and that their own cell would have kept.

## Cause

That flag skips the comparison of retentions, and an heir sweeps every cell's replays by one retention. A cell's own is recorded only by `close-cell`,
so a lost cell's is unknown. So is that of a closed cell whose hosts were restarted with a longer one, and never reached etcd again.

## Fix

None has been tried. Each cell could publish its retention in its record, and an heir could sweep, repair and index each cell's replays by the longer of the two.

## Test

`accepting_a_cells_loss_does_not_shorten_the_life_of_its_replays`, which is expected to fail. A fix must also replace the end of
`a_cell_that_keeps_replays_less_long_expires_anothers_only_if_loss_is_accepted`.
