# The console's Remove and Reissue hit a player whom the official never saw

**State:** fixed. **Found by:** an independent test of the console (YC1).

## How it showed

An official pressed Remove beside a dropped player. While the browser asked for confirmation, the backend gave the seat to
a newcomer, and OK then removed the newcomer for good. Reissue gave the seat back to the former player.

## Cause

The console named no `pass_generation`, so the order was meant for the seat as the server found it.

## Fix

Both orders name the generation of the row that was pressed. Pause and Resume already name `pause_orders`, and an
assignment is refused if the seat has been filled.

## Test

"Remove spares a player who took the seat while the official was being asked", and the same for Reissue, in `web/test/console.test.ts`.

## Cost

An official whose page is out of date gets a 409, and must press again.
