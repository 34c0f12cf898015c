# A wrong clock that has left no sign ranks two accepted losses

**State:** gone since `677e8c67`, when seals took the place of eras. The rest of this page is from before that. **Found by:** the work on an independent review's findings.

## How it showed

Two sides of a cell each have the other accepted as lost. The clocks are right until they part. The first side's is then a day ahead, from its order
until it stops. The later side stops before that date, and the two meet only after it, with right clocks. The earlier order's log prevails.
The same happens if the later side's clock falls behind, by less than the time since they parted.

## Cause

Every disk and every clock is then exactly as if that order had been the later one, and in that case its log must prevail with no operator.

## Fix

None that lets the later order prevail by itself when the clocks are right. Stopping whenever two such logs meet would close this case, at the price of a needless
stop in that one. [Whenever the wrong date shows](fast-clock-lets-an-earlier-order-prevail.md), the group stops. Follow the runbook's first step
for `accept-loss`, so that a host which was given up for lost cannot start on its old disk.

## Test

`an_order_on_a_fast_clock_does_not_prevail_though_all_were_down_until_its_date` is expected to fail.

## Cost

None.
