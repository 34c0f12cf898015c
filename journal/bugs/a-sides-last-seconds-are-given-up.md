# Turns from the seconds after a side's loss was accepted are given up unasked

**State:** fixed if the two parts' clocks agree. Otherwise no fix is possible. **Found by:** an independent tester of the fixes.

## How it showed

Two parts of a cell have each had the other accepted as lost. The earlier part plays on for a few seconds after the later order, and stops. When they meet, it gives way with no further order.

## Cause

A log shows when its side played only by the times that its leaders log.

## Fix

Leaders had logged the time every 5 s while a loss stood, and otherwise with each checkpoint. Now a group that has ever followed an order logs it before the first turn of every second. Such an entry counts
even if a disk does not know it to be committed. A side gives way by itself only if its last such second is before that of the order.

A side that stopped within the second of the order would then cost a needless choice. So `accept-loss` takes at least a second before it gives the order.

If the earlier part's clock is behind, it can play for that long after the order, and every disk and clock is as if it had stopped before. Always asking the operator would close that, but then a lost part
that had been stopped would hold up the cell at its return.

## Test

`a_side_that_played_for_a_second_after_the_last_order_is_not_replaced`, `a_side_whose_own_order_was_withdrawn_is_not_replaced_if_it_played_after_the_last`.
`a_side_that_played_after_the_last_order_is_not_replaced_though_its_clock_is_behind` is expected to fail.

## Cost

`accept-loss` takes up to a second longer. After an order, each playing group has one more small entry a second, which is synced with a turn. An operator must also choose if the earlier part's clock is ahead
by more than the time from its stop to the order, where up to 5 s used to pass.

So must one if the earlier part's leader was frozen, and wakes alone after the order. It logs the time before it finds out that it cannot save a turn, and its log cannot show that the entry was never committed.
Counting only committed entries would lose a turn that was sent just before a crash. Having it first hear a follower would put a round trip before the first turn after every gap.
