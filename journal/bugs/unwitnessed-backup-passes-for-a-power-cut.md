# A backup that no host can know to be old passes for a power cut

**State:** open, no fix is possible. **Found by:** an independent review (R5).

## How it showed

The third replica is cut off, two hosts are backed up, they save more turns, and both are restored and rebooted. The
match goes on with other turns. The same happens if one of the two is wiped in place of being restored.

It also happens if the turns are still on a replacement, which neither the backup nor the lagging replica knows of, and which
is the one host that is down.

## Cause

Every disk and every memory is then exactly as after a power cut at the time of the backups, with one wiped disk in the
second form. The hosts must resume by themselves after that, and they cannot act differently on the same state.

## Fix

None is possible in the servers. Only clients know better. They may never return, one that is behind may return first,
and a cheat could stop a hundred matches by claiming a later turn. [The runbook](../../docs/operating/data-loss.md#restoring-a-backup)
says how to avoid it.

## Test

`backups_that_are_newer_than_anything_a_witness_has_heard_stop_their_group` is expected to fail, and so is
`an_unwitnessed_backup_beside_a_wiped_disk_waits_for_the_one_host_that_is_down`.

## Cost

None.
