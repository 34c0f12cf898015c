# Turns from the seconds after a side's loss was accepted are given up unasked

**State:** open. **Found by:** an independent tester of the fixes.

## How it showed

Two parts of a cell have each had the other accepted as lost. The earlier part plays on for a few seconds after the later order, and stops. When they meet, it gives way with no further order.

## Cause

A log shows when its side played only by the times that its leaders log.

## Fix

Each leader now logs the time before its first turn, and every 5 s while a loss stands. That shortened the window from 30 s. Logging it more often would show no more, since sound
clocks may be 5 s apart. Always asking the operator would close it, but then a lost part that had been stopped would hold up the cell at its return.

## Test

`a_side_that_played_for_a_second_after_the_last_order_is_not_replaced`, which is expected to fail.

## Cost

None.
