# One host alone could record a removal, and the cell forgot it

**State:** fixed. **Found by:** the simulator, and an independent test on real hosts.

## How it showed

A lone host accepted three losses, removed a fourth host and was wiped. The removed host then served from its old disk.

## Cause

A removal counted once every host that answered had it, however few did.

## Fix

It needs most of the other hosts, lost ones included, or three if none of the silent ones can matter. Two are enough to remove a host that is itself lost.

## Test

`a_removal_waits_until_enough_hosts_can_record_it_and_then_outlasts_a_wipe`.

## Cost

A removal waits for those hosts.
