# A run on empty volumes leaves a group stopped after the true ones are back

**State:** open. **Found by:** an independent review (F11).

## How it showed

Two hosts start on empty volumes, and their group rightly stops. They get their own volumes back without a reboot. Every
disk is whole, but the group still stands still.

## Cause

The run on the empty volume overwrote the restart marker, so the true disk looks like a backup.

## Fix

None yet. `accept-damage` starts the group, and loses nothing here. A run that began blank could leave the marker alone
until it first takes part in a group.

## Test

`a_group_goes_on_by_itself_when_two_hosts_get_their_own_disks_back_without_a_reboot` is expected to fail.

## Cost

None.
