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
a match, the cell is sealed, so that no create that was under way can be confirmed. They are asked again, each
leaves a token in its archive, and the cell is recorded as empty.

`retire-cell` needs that record, and must find every token in its own archive. Its cell becomes the heir, to which
every node sends requests for the retired cell. The heir's feed includes the retired cell's streams, so a backend
that reads only the listed cells misses nothing.

## Test

`a_cell_is_retired_only_once_it_has_archived_every_match_and_its_heir_serves_them`,
`a_cell_is_retired_only_by_one_that_has_its_archive_which_then_expires_it`.

## Cost

One more step for the operator, which needs every host of the cell to answer. A cell that has lost its disks needs
`--accept-loss`. The heir's feed repeats up to 14 days of the retired cell's events, once. A retired cell's matches
cannot be read while its heir is down. There is a new route, a new call between nodes, and a small file for each
host in the archive.
