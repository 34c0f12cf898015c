# After an order on a fast clock, the earlier of two accepted losses could prevail

**State:** fixed. **Found by:** an independent review (F6).

## How it showed

A loss was accepted while the clock was ahead, and the clock was mended. Later two sides of the cell each took the other for
lost. The side that had rebooted more often had the higher term, though its order was the earlier, and the other side's turns were dropped.
The same happened if the earlier of the two orders was itself given on a fast clock.

## Cause

The date of the last accepted loss never went back. And the higher era replaced any other, whatever the clocks showed.

## Fix

Each loss has its own date, which counts only while that loss stands.

A checkpoint now records the eras that its log has been through, and the time. So a log that went on after an order of its own can be told
from an earlier state of the best log. Such a rival gives way by itself only if the best log's order has a date that has come, the rival
took no checkpoint after it, and the dates of neither log go backwards. Otherwise the replicas that see both stand still, `health` names the two ways to go on, and the stop is saved.
A running replica enters a later era only through a survey, and no longer by a Raft message.

A review found a fork in the first form of this fix. A rival that had stood still, and then lost sight of the other side, went on in that side's era.
A replica now takes a term only from an era that its last survey shows.

[One case](unseen-fast-clock-ranks-two-orders.md) leaves no sign of the wrong clock.

## Test

`the_later_of_two_orders_stands_though_a_clock_was_once_ahead`, `an_order_that_is_dated_in_the_future_prevails_only_after_accept_damage`,
`an_order_does_not_prevail_over_turns_that_were_saved_after_its_date`, `two_sides_that_are_both_playing_when_they_meet_wait_for_the_order`
and `the_stop_outlasts_the_wrong_date_and_a_power_cut`. The review added `two_sides_that_have_met_and_part_again_never_share_an_era` and
`an_order_does_not_prevail_if_the_dates_of_either_side_have_gone_backwards`.

## Cost

If two sides have each had the other accepted as lost, and the earlier went on playing after the later order, an operator must now choose
between them even with right clocks. So must one if a side first needed its order long after it was given, or
its group has ever had dates that went backwards. The layouts of checkpoints, the register and surveys changed.
