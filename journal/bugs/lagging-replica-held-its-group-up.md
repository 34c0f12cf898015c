# A lagging replica held its group up for ever, over a segment that it would never have

**State:** fixed. **Found by:** an independent review (T1).

## How it showed

One host was cut off for a compaction. The other two restarted, and both lacked a segment of that time. With all three up, no turn came for
60 s, and `accept-damage` said that nothing was lost.

## Cause

The lagging replica answered that it did not have the segment *yet*. The other two waited for it, and so did not vote. Without a leader its
log never grew.

## Fix

A voter that waits for segments already tells its peers that its checkpoint is committed. A replica that has no leader and ends before that
checkpoint copies that voter's log, as a replica that fell
behind does, and [makes what segments it can](lagging-replica-gives-up-a-segments-last-entries.md) from its own. It takes only a log that is at least as far on as its own, so it gives up no committed entry.

A first fix acted on any request for a segment. A review showed that this took the vote from an active peer which could have been elected, and
that it threw away entries which could have made the segment.

## Test

`a_lagging_replica_does_not_hold_its_group_up_over_a_segment_that_is_lost`, `a_lagging_replica_votes_for_an_active_peer_that_wants_a_segment`
and `a_lagging_replica_makes_a_lost_segment_from_its_entries_before_it_gives_them_up`.

## Cost

Such a replica does not vote while it copies the log. It was too far behind to be elected.
