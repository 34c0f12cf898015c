# A cell of 0.3 was closed without a wait for its keys

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

`close-cell` at a newer node succeeded seconds after six keyed creates in the old cell, and after `retire-cell` all six retries made second matches. With `--forget-keys`, which should work, the order was refused as not sayable in format 3.

## Cause

Only a newer closing host waits for the keys, and the order was passed on to any host. The flag had to have its default in format 3.

## Fix

The order needs format 4 unless it forgets the keys. That flag is left out for a build of format 3, which never waits, and is told to a newer one even if `format_max` holds it back.

An order that is given at a node of 0.3 itself is still carried out as 0.3 does, and the successor cannot tell that from `--forget-keys`.

## Test

`a_build_of_format_3_is_told_to_close_its_cell_only_if_the_keys_may_be_forgotten` and `a_node_held_at_format_3_shows_all_of_a_newer_cells_match_and_is_closed_from_that_cell`.

## Cost

None.
