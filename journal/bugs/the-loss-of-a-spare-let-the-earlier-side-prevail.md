# The loss of a spare let the earlier side prevail

**State:** fixed. **Found by:** an independent tester of recovery.

## How it showed

Two sides had each gone on after the other was accepted as lost. The earlier side was started alone, and the loss of a spare that had never held the group was accepted there.
When the later side came back, about 228 of its delivered turns were replaced, and no operator was asked.

## Cause

As in [its mirror](the-loss-of-a-spare-let-a-stale-log-prevail.md), any accepted loss dates a log's last order, and its next era. So the earlier side's order seemed plainly the later.

## Fix

One rule now holds both ways. A log that has gone on after an order of its own gives way only if its own host was accepted as lost after that order. Otherwise it is a rival.
A lost host that has followed no such order is an earlier state, and gives way as before.

## Test

`the_earlier_side_does_not_prevail_by_the_loss_of_a_spare`.

The story of [the fast clock](fast-clock-lets-an-earlier-order-prevail.md) that was expected to fail now stops for an operator, as `an_order_on_a_fast_clock_does_not_prevail_over_a_host_that_it_did_not_name`.
That issue remains if the order names every host of the other side, which is what its expected failure now does.

## Cost

An operator must also choose if the later order left out a host of the earlier side, such as one that was added after they parted.
