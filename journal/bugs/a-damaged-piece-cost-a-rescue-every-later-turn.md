# One damaged piece cost a rescue every later turn

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

One bit was wrong in the first of a group's ten pieces. Its match was aborted with 0 of 201 turns, and all ten were deleted within seconds, so restoring the object mended nothing.

## Cause

`Store::piece` gave `None` for a damaged piece, and the rescue passed over it as if it had never been stored.

## Fix

A damaged piece is an error. That group's rescue fails and is repeated, nothing of it is deleted, and `health` names the object. So it does for any other rescue that fails for 5 s.

## Test

`a_damaged_piece_holds_the_rescue_up_until_it_is_restored`.

## Cost

The group's matches get a 503, and the event about the whole cell waits, until an operator restores or deletes the object.
