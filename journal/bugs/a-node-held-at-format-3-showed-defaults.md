# A node held at format 3 showed defaults for another cell's match

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A substituted seat's timeline had no players and a wrong count of reconnections, and a search had no ledger.

## Cause

Those calls spoke the format that `format_max` allows, which leaves such fields out.

## Fix

The calls for a timeline, an archived status, an announcement and a save are marked `is_shown`.

## Test

`a_node_held_at_format_3_shows_all_of_a_newer_cells_match_and_is_closed_from_that_cell`.

## Cost

None.
