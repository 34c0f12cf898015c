# Backups from before a cell grew can bring a group's old log back

**State:** fixed later, by [the hold](../hold.md), as `backups_from_before_the_cell_grew_change_no_turn` shows. What remains is the known issue `backup-passes-for-power-cut`. The rest of this page is from before that. **Found by:** an independent review (R4).

## How it showed

Three hosts are backed up, the cell grows, and the group moves away. The three are restored, and reach no other host.
The group goes on from its old log.

## Cause

The three know of no other host, and are bit for bit a cell of three after a power cut, which must resume.

## Fix

None is possible in the cell. Only something outside it, such as etcd, could tell, and matches must go on without etcd.
[The runbook](../../docs/operating/data-loss.md#restoring-a-backup) says how to avoid it.

## Test

`backups_from_before_the_cell_grew_wait_for_the_hosts_that_joined_it` is expected to fail.

## Cost

None.
