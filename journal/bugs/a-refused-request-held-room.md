# A refused request for passes held other cells' room

**State:** fixed. **Found by:** an independent review (L18).

## How it showed

A request for 1,000 passes got a 503, yet kept 500 places in an empty cell, which then refused its own spectators.

## Cause

Places were reserved cell by cell, and nothing gave them back when the last cell refused.

## Fix

Each reservation names its request, and a request that fails has every cell that it asked give its places back. A late copy of
that call finds nothing left to give.

## Test

`a_failed_request_gives_back_its_own_places_and_no_others`, `a_refused_request_for_passes_leaves_another_cell_its_room`.

## Cost

A refusal takes one more round trip.
