# Only the encoder noticed that a call needed a later format

**State:** fixed. **Found by:** a review of the crashes in mixed cells.

## How it showed

No new crash was seen. Earlier ones came from a call with a value that the cell's format has no place for, and encoding its entry aborted the leader.

## Cause

Each kind of call had its own list of what needs which format, beside the markers on its types.

## Fix

`Context::require_format_of` tries the encoding before a call's command is proposed, or its order obeyed. The checks of a create stay, since they name the field at fault.

## Test

`a_call_with_a_value_of_a_later_format_is_refused`.

## Cost

A call's command is encoded twice. Turns are not affected.
