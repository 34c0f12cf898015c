# Two machines that booted on empty volumes leave a group stopped after the true ones are back

**State:** fixed later, by [the hold](../hold.md), and its test now passes. The rest of this page is from before that. **Found by:** an independent review (F11).

## How it showed

Two machines boot with empty volumes, and their group rightly stops. They get their own volumes back without a second reboot. Every disk is whole,
but the group still stands still.

## Cause

The only restart marker of this boot is that of the run on the empty volume, and the true disk lacks its batch.

## Fix

None that is safe. We let such a marker count for nothing, as after a reboot. A review then showed that two new machines, which boot blank and are
given unwitnessed backups, look exactly the same, and their match went on without turns that had been delivered. So we undid that.
`accept-damage` starts the group, and loses nothing here. [Without the first reboot](run-on-empty-volumes-leaves-a-needless-stop.md) the bug is fixed.

## Test

`a_group_goes_on_by_itself_when_two_machines_that_booted_on_empty_volumes_get_their_own_back` is expected to fail.
`a_run_on_empty_volumes_does_not_let_backups_pass` has its twin, which must stop.

## Cost

None.
