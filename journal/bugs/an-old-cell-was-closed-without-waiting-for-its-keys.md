# A cell of 0.3 was closed without a wait for its keys

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

`close-cell` at a newer node succeeded seconds after six keyed creates in the old cell, and after `retire-cell` all six retries made second matches. With `--forget-keys`, which should work, the order was refused as not sayable in format 3.

## Cause

Only a newer closing host waits for the keys, and the order was passed on to any host. The flag had to have its default in format 3.

## Fix

The order needs format 4 unless it forgets the keys. That flag is left out for a build of format 3, which never waits, and is told to a newer one even if `format_max` holds it back.

An order that is given at a node of 0.3 itself is still carried out as 0.3 does. So the successor refuses `retire-cell` for an hour after the closing, if fewer of the closed cell's hosts have checked in at the store than took part in it. A host of 0.3 never checks in.
The hour is counted from the tokens that the hosts left as they closed, by the store's own clock.

The successor cannot tell such a closing from one with `--forget-keys`, so that waits too, unless the operator says `--accept-loss`. The wait is the last check, so by then that flag gives up nothing else.
A note in the cell's record that the keys were awaited would be exact, but 0.4 writes none, and its cells would have waited a second hour.

Two cases are left: a successor that is older than 0.5, and a cell all of whose hosts have run a later version, before a rollback or after the closing.

## Test

`a_build_of_format_3_is_told_to_close_its_cell_only_if_the_keys_may_be_forgotten` and `a_node_held_at_format_3_shows_all_of_a_newer_cells_match_and_is_closed_from_that_cell`.
`a_cell_that_a_host_of_0_3_may_have_closed_is_retired_only_once_its_keys_have_expired` is the successor's.

## Cost

One listing for each retirement. A cell with a host of 0.3 is retired up to an hour later.
