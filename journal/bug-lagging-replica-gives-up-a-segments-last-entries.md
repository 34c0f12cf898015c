# A lagging replica gives up the only entries that could make a lost segment

**State:** open. **Found by:** an independent review (a review of T1's fix).

## How it showed

A replica was cut off within a few milliseconds of a compaction, with its entry but without knowing it to be committed. The leader changed.
The other two replicas then both lost that segment. The lagging one copied their log, and the segment was on no disk.

## Cause

It cannot tell that its last entries were committed, since its peers have compacted them away and their checkpoint is of a later term.

## Fix

None yet. It is [cured if the leader has not changed](bug-lagging-replica-held-its-group-up.md). Next to try: keep in the checkpoint the position of the entry that made
each segment, and have a waiting voter name that.

## Test

`a_lagging_replica_makes_a_lost_segment_from_its_entries_though_the_leader_has_changed` is expected to fail.

## Cost

None.
