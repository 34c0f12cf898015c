# Retiring a cell by the runbook lost replays and results

**State:** fixed. **Found by:** an independent review (L5, S17).

## How it showed

A cell's last matches ended while the bucket was down. It was stopped and retired, and their replays were gone.
Results that the backend had not yet read were in no feed, although they lay in the shared archive, where nothing
ever expired them.

## Cause

`retire-cell` checked only that the cell was silent. Nothing could close a cell to new matches, and a cell read only
its own batches.

## Fix

`close-cell` records in etcd that the cell is closed, and its hosts then allocate no match. Once none of them holds
a match, the cell is sealed, so that no create that was under way can be confirmed. They are asked again, and each
leaves a fresh token in its archive. The cell is recorded as empty, with the cells whose every host sees those
tokens at once and keeps replays as long.

`retire-cell` needs that record to name its own cell, which becomes the heir. Every node sends it the requests for
the retired cell. The heir's feed includes the retired cell's streams, so a backend that reads only the listed cells
misses nothing.

A first version took a copy of the tokens for a copy of the archive. A review lost replays with a partial copy, an
old copy, and a copy that nothing repaired.

## Test

`a_cell_is_retired_only_once_it_has_archived_every_match_and_its_heir_serves_them`,
`a_cell_that_has_only_a_copy_of_the_archive_inherits_it_only_if_loss_is_accepted`,
`a_cell_that_keeps_replays_less_long_expires_anothers_only_if_loss_is_accepted`.

## Cost

One more step for the operator, which needs every host of the cell and of its heir to answer. A cell that has lost
its disks, or shares its archive with no other, needs `--accept-loss`. The heir's feed repeats up to 14 days of the
retired cell's events, once. A retired cell's matches cannot be read while its heir is down. There is a new route,
two calls between nodes, and a small file for each host in the archive.
