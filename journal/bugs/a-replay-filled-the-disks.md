# One uploaded replay filled the disks, and stalled its cell

**State:** fixed. **Found by:** an independent review (X8).

## How it showed

A valid file of 114 MiB wrote 4 GB, and held other matches up for a second.

## Cause

Each `Left` for a seat that cannot exist added to a list in the room's state, which every checkpoint holds whole.

## Fix

A recorded turn is refused if any of its events names a seat that the match lacks. Games index by those too.

## Test

`a_log_is_refused_if_an_event_names_a_seat_that_the_match_lacks`.

## Cost

None.
