# A lagging replica gave up the only entries that could make a lost segment

**State:** fixed. **Found by:** an independent review of another fix.

## How it showed

A replica was cut off just at a compaction, with all of the segment's entries but without knowing them to be committed. The leader changed.
The other two replicas then both lost that segment. The lagging one copied their log, and the segment was on no disk. The same happened if it
copied the log after a reboot, or from a running leader.

## Cause

It could not tell that its last entries were committed, since its peers had compacted them away.

## Fix

A checkpoint names the last entry that went into each of its segments. A replica that has that entry, and lacks the segment, writes the segment
from its own log before it takes up a later one. Meanwhile it tells its peers that the segment is still to come.
That replaces the narrower [cure for an unchanged leader](lagging-replica-held-its-group-up.md).

## Test

`a_lagging_replica_makes_a_lost_segment_from_its_entries_though_the_leader_has_changed`,
`a_replica_makes_a_lost_segment_from_its_entries_whyever_it_copies_a_later_log` and
`a_replica_makes_a_lost_segment_though_it_never_had_the_entry_that_ordered_it`.

## Cost

A checkpoint has about four more bytes for each segment. Such a replica applies its old entries in one go, which takes a millisecond for each 128 KB.
