# A backup passes the marker of a machine that booted on a blank disk

**State:** fixed by [the record in the store](../waiting-for-the-store.md). **Found by:** the simulator's seeds 628760, 735191 and 8300224.

## How it showed

A machine rebooted on a blank disk, and was then given a backup with no further reboot. No other host could expose that. Its group held, as after a power cut, and did not stop.

## Cause

The reboot took the marker that knew the true disk. The new one knows only the blank run, which saved nothing that a group counts on.

## What was tried

We made such a marker require its own newest batch of any disk that follows. The backups of `a_run_on_empty_volumes_does_not_let_backups_pass` then no longer led to a hold.
But `a_group_goes_on_by_itself_when_two_machines_that_booted_on_empty_volumes_get_their_own_back` failed: the marker is the same whether the disk that follows is a backup or the true one.
A volume that is mounted late would cost a seal, so we left it.

## Test

Those two. The simulator excused such a backup for as long as the machine stayed up. It now does so only until a replica of that host has saved something, by its own record.

## Cost

None.
