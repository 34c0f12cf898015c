# A reload made its seat lag, and could pause the match

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

At 5 turns a second with a hash every 20, a game that had reloaded was `Lagging`. The match paused for its whole `disconnect_pause_s`.

## Cause

A client leaves out one report after a reload, as the protocol says, and the room did not allow for that. In the pause no further report could come.

## Fix

A seat that has been outvoted is allowed one more interval between reports.

## Test

`the_report_that_a_reload_leaves_out_does_not_make_its_seat_lag`.

## Cost

Such a seat is `Lagging` up to 20 turns later if it stays connected and falls behind.
