# Damage took a tombstone, and a group went back to an old log

**State:** fixed. **Found by:** the simulator's seed 9079187 of `plain,departures,losses,forget`.

## How it showed

A group had replaced host 2 while host 5 was away. Both disks with its later entries were then emptied. Host 5 returned, and the group went on from its log, with a hold, where it should have stopped.

## Cause

Corruption had taken host 2's tombstone. The batch's summary said that the replica was dropped, but had no tombstone, so the host had no doubt. It passed for a voter that had never saved anything.

## Fix

Tombstones are in the summary too. Damage that takes a batch and its summary leaves the host in doubt until a later inventory, so each inventory now brings the tombstones with it.
A log that an older build wrote gains that at the first start of this one.

## Test

`a_dropped_replicas_tombstone_outlives_damage_to_its_batch`, `a_tombstone_that_is_lost_with_its_summary_is_missed_or_comes_back_with_the_inventory` and
`a_renewed_tombstone_that_is_lost_with_its_summary_comes_back_with_the_inventory`. Each failed first.

## Cost

A busy host writes about 40 bytes a second for each replica that it has dropped, until that group is disbanded. Older builds read such a summary, since it has the same records as a batch.
