# A lagging replica held its group up for ever, over a segment that it would never have

**State:** fixed. **Found by:** an independent review (T1).

## How it showed

One host was cut off for a compaction. The other two restarted, and both lacked a segment of that time. With all three up, no turn came for
60 s, and `accept-damage` said that nothing was lost.

## Cause

The lagging replica answered that it did not have the segment *yet*. The other two waited for it, and so did not vote. Without a leader its
log never grew.

## Fix

A replica that has no leader, has applied all that it knows to be committed, and is asked for a later segment, copies the asker's log as a
replica that fell behind does. It then either makes the segment or says that it is missing. It takes only a log that is at least as far on as
its own, so it gives up no committed entry.

## Test

`a_lagging_replica_does_not_hold_its_group_up_over_a_segment_that_is_lost`.

## Cost

Such a replica does not vote while it copies the log. It was too far behind to be elected.
