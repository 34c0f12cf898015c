# A busy edge held a crowd's turns for 110 ms longer than it may

**State:** fixed. **Found by:** an independent review (B3).

## How it showed

With 40 spectators of one match at a busy thread, the median one was 223 ms behind, on loopback.

## Cause

A crowd is written to when `Alive` is due too. That was queued first with a fresh deadline, and the batch's older one was dropped as a duplicate.
A waiting `Pong` did the same, and so did an `Alive` before a player's late turn.

## Fix

A write of live turns that is queued twice has the earlier deadline.

## Test

`a_crowd_of_spectators_keeps_the_rate_at_a_busy_edge` and `a_write_that_is_queued_twice_has_the_earlier_deadline`.
The simulator now holds every spectator to P8 (failover) and P10 (keeps the rate), as it does players.

## Cost

14 more bytes for each connection.
