# A run on empty volumes left a group stopped after the true ones were back

**State:** fixed. **Found by:** an independent review (F11).

## How it showed

Two hosts started on empty volumes, and their group rightly stopped. They got their own volumes back without a reboot. Every
disk was whole, but the group still stood still.

## Cause

The run on the empty volume overwrote the restart marker, so the true disk looked like a backup.

## Fix

The marker names two batches: the newest, which proves a disk current, and the last that a disk must have in order not to count as old. A host that
is in doubt moves the second only when one of its replicas saves something after taking part. The true disk then starts as after a reboot, and a
backup is still found out.

If the run on the empty volume did take part in some group, the true disk really lacks what that run saved, and is in doubt.
So it is if [the machine booted on the empty volume](boot-on-empty-volumes-leaves-a-needless-stop.md).

## Test

`a_group_goes_on_by_itself_when_two_hosts_get_their_own_disks_back_without_a_reboot` and `a_run_on_empty_volumes_does_not_let_backups_pass`.

## Cost

The marker's file has two more numbers.
