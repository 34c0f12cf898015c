# A misdated packet made an outage pass for congestion

**State:** fixed. **Found by:** a test that failed when a change put connections' packets in another order.

## How it showed

300 new connections lost 1% of their packets, and then all of the server's for 100 ms. The thread cut its limit, though it had ten times the capacity that it needed.
The test had passed by the luck of its seed: 16 of 59 seeds failed.

## Cause

An outage is a gap in which nobody's packets got through, so one packet that is dated within it undoes it. Packets were dated by the connection's smoothed round trip.
That can be far off on a young connection, whose first estimate includes any wait for a lost packet of the handshake.

## Fix

They are dated by the latest sample, which is exact when it comes from the same acknowledgement. None of the 59 seeds fails.

## Test

`an_outage_in_either_direction_or_both_is_not_congestion_and_hides_no_bottleneck`, unchanged.

## Cost

None.
