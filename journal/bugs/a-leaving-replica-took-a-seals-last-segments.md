# A leaving replica took a seal's last sound segments

**State:** fixed. **Found by:** the simulator, with seed 601 of `plain,departures,founding`.

## How it showed

Two sealed replicas archived a match and were dropped at once, since their hosts were given up. The third had a damaged segment, and told a spectator that the turns were lost.
The check objected because only one disk had been harmed. Had the third known more turns than the others, those would have had no replay.

## Cause

A replica finds its damage only when it archives a match. The others did not wait for that.

## Fix

A drained or given-up host keeps its sealed replica while any running host has sealed matches to archive. One whose disk is out of room still drops it.

## Test

`a_sealed_replica_makes_way_only_once_another_has_archived_its_longer_prefix`, which failed without the fix. The seed passes too.

## Cost

`decommission` waits for that other host. A last replica whose disk is damaged after that [leaves the match to the archive](a-sealed-replica-called-archived-turns-lost.md).
