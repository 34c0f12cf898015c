# Two accepted losses could begin the same era

**State:** fixed. **Found by:** an independent review (T2).

## How it showed

Two sets of hosts each had the other accepted as lost. When they met, the longer log won, and 62 turns that were
delivered after the last order changed.

## Cause

Each side numbered its new era by adding one, so terms, indexes and segment numbers named two things.

## Fix

An era's number begins with the wall-clock time of the last order, and rises by a random step. The later order's log
wins, and the two share no segment.

## Test

`of_two_sides_that_each_took_the_other_for_lost_the_later_order_stands`,
`hosts_that_return_after_their_loss_was_accepted_change_no_turn`, and the model's `two-accepted-losses`.

## Cost

Terms have 19 digits after an accepted loss, which adds about 30 bytes to the messages of that group. If the clocks are
wrong by more than the time between the two orders, the earlier one prevails. The register's format changed.
