# The earlier of two orders prevailed if the later side needed no new era

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

Hosts 2 and 3 were killed and accepted as lost, and 1 went on beside a spare. Then those two died, 2 and 3 were started, and the others were accepted as lost.
When all four met, 300 turns that had been delivered after the last order were replaced. The clocks were right, and no operator was asked.

## Cause

An order began an era only in a replica that missed a host's answer. Hosts 2 and 3 vouched for each other, and played on in the era that both sides had come from.
So their log passed for an earlier state of the other.

## Fix

A leader that hears of an accepted loss writes its date into the log, before its next turn. A log that has committed a later date than any order of a higher era's is
no earlier state. If the clocks give no sign of being wrong, a survey sets the higher era's logs aside, and the group begins an era of that date. Otherwise the
two are [rivals](fast-clock-lets-an-earlier-order-prevail.md), and an operator chooses.

A second tester found a hole in that: the earlier side may hear of the later order, and log it or begin an era with its date. And one old order on a fast clock, which both logs had, hid any later one.
So each era remembers the position that it follows, which shows without any clock whether it has the other log's entry. A log that left without that entry, or bypassed
the other's era, is a rival too, unless its own order is plainly the later and neither shows a wrong clock.

We first had every such order begin an era. That stopped each playing group for an election and until the archive had answered, and one order on a fast clock left
its date in every group's terms.

## Test

`the_later_order_prevails_though_its_side_could_play_on_without_it`, `the_earlier_side_does_not_prevail_by_taking_up_the_later_order`, `a_log_does_not_replace_another_by_that_ones_own_order`,
`an_old_order_on_a_fast_clock_does_not_hide_that_two_sides_have_parted`,
and the model's `later-order-needs-no-era`.

## Cost

One entry for each leader while a loss stands. The layouts of entries and checkpoints changed. An operator must choose if the earlier side has acted on the later order too.
