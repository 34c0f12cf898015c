# After an order on a fast clock, the earlier of two accepted losses can prevail

**State:** open. **Found by:** an independent review (F6).

## How it showed

A loss is accepted while the clock is ahead, and the clock is mended. Later two sides of the cell each take the other for
lost. The side that has rebooted more often has the higher term, though its order was the earlier.

## Cause

The date of the last accepted loss never goes back. So every later order has the same date, until that date has come.

## Fix

None yet. Keep the clocks right when giving `accept-loss`.

## Test

`the_later_of_two_orders_stands_though_a_clock_was_once_ahead` is expected to fail. The same story passes with a right clock.

## Cost

None.
