# Hosts that had joined kept a retention that had been removed

**State:** fixed. **Found by:** independent tests of the store (S8) and of the operator's tools (O1).

## How it showed

`retention_days` was removed from every host, and all were restarted. Once the cell's first hosts had been decommissioned, replays were deleted after the old retention.

## Cause

A host saved the cell's retention when it joined, and used that for life whenever it had no setting. No setting means "for ever", so nothing could override it.

## Fix

A host goes only by its own setting. The answer to a join still tells the cell's retention, and the host ignores it.

Three other cures were proposed. To count the copy only while no host has a setting deletes exactly when the last one is removed. To let the copy follow the cell's
longest fails if every host has joined. To use it only on a host that never had a setting leaves the first case as it was.

## Test

`a_host_that_joins_keeps_replays_by_no_setting_but_its_own`.

## Cost

A host that joins with no setting stops the expiry of replays while it is a member. The host that sweeps logs which one that is, if it has a retention itself.
