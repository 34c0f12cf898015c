# A side that had played since the last order was replaced, if it had taken no checkpoint

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

Two sides had each gone on. After the later order the earlier side was started alone, and delivered 360 turns in 12 s. When the sides met, all of those were replaced, and no operator was asked.

## Cause

A log's only sign of having been in use after an order was the time of its checkpoint, and those are up to 30 s apart.

## Fix

The entry with the accepted losses also holds the leader's wall clock. While a loss stands, each leader writes it before its first turn, and again every 5 s while a match plays. That is as fine as sound clocks can
rank anything. A side where no loss stands, as after `accept-damage` alone, still shows the time only with its checkpoints.

## Test

`a_side_that_has_had_a_leader_since_the_last_order_is_not_replaced_for_lack_of_a_checkpoint`, `a_side_that_has_woken_since_the_last_order_is_not_replaced_for_lack_of_a_checkpoint`.

## Cost

While a loss stands, which for a removed host is for good, each playing group has one more small entry every 5 s. An operator must also choose if the earlier side elects a leader just before the sides meet.
The layouts of entries and checkpoints changed.
