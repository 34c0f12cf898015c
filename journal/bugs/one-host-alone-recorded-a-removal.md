# One host alone could record a removal, and the cell forgot it

**State:** fixed. **Found by:** the simulator.

## How it showed

After a power cut, host 1 was the only one up beside host 3, which was being decommissioned. It recorded the removal, and lost its disk before it had told another.
An operator then took host 3 back on its old disk.

## Cause

A host that runs and holds nothing is its own evidence, so no silent host stood in the way. And the removal counted as recorded once every host that answered had it, however few did.

## Fix

A removal waits, and does not count as recorded, until three other hosts answer, or more than are absent. Hosts that are lost or vacated are not absent.
A plain majority would have blocked a cell most of whose hosts have died in turn. Two would not have been enough, since they may share a zone.

## Test

`a_removal_waits_until_enough_hosts_can_record_it_and_then_outlasts_a_wipe`.
