# A busy edge holds a crowd's turns for 110 ms longer than it may

**State:** open. **Found by:** an independent review (B3).

## How it showed

With 40 spectators of one match at a busy thread, the median one was 223 ms behind, on loopback.

## Cause

A crowd is written to when `Alive` is due too. That is queued first with a fresh deadline, and the batch's older one is dropped as a duplicate.

## Fix

None yet. The batch should be queued first.

## Test

`a_crowd_of_spectators_keeps_the_rate_at_a_busy_edge` is expected to fail. `audit/known-issues/run B3` needs a quiet machine, and is only reported.

## Cost

None yet.
