# A copied log could take a replica into a later era with no survey

**State:** fixed. **Found by:** reading, while writing a test for the guard that was meant to prevent it.

## How it showed

It was not seen in a run. A lagging replica copies the log of a peer that waits for its segments. If that peer was in a later era, and its checkpoint was
not, the replica took the log and the era. Nothing had checked whether its own log was [a rival](fast-clock-lets-an-earlier-order-prevail.md).

## Cause

The guard looked at the peer's checkpoint, and not at the copy that came.

## Fix

A copy from a later era than the replica knows is never taken. The replica makes a survey instead. That replaces the guard.

## Test

`a_replica_that_is_awaited_for_a_segment_copies_no_log_of_a_later_era_without_a_survey`, with a checkpoint of either era.

## Cost

One copy is thrown away, after an accepted loss only.
