# Damage took a tombstone, and a group went back to an old log

**State:** fixed, unless the batch's summary is lost too. **Found by:** the simulator's seed 9079187 of `plain,departures,losses,forget`.

## How it showed

A group had replaced host 2 while host 5 was away. Both disks with its later entries were then emptied. Host 5 returned, and the group went on from its log, with a hold, where it should have stopped.

## Cause

Corruption had taken host 2's tombstone. The batch's summary said that the replica was dropped, but had no tombstone, so the host had no doubt. It passed for a voter that had never saved anything.

## Fix

Tombstones are in the summary too. Damage that takes a batch and its summary, before a later inventory, can still take one unnoticed. That is the known issue `damage-takes-a-tombstone`.

## Test

`a_dropped_replicas_tombstone_outlives_damage_to_its_batch`, which failed first. `a_tombstone_that_is_lost_with_its_summary_leaves_its_host_in_doubt` is expected to fail.

## Cost

A few bytes for each tombstone. Older builds read such a summary, since it has the same records as a batch.
