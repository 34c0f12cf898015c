# A cell that is founded again in other directories makes the first cell's disks seem old

**State:** fixed. **Found by:** an independent tester of [the marker's new name](a-backup-in-a-new-directory-had-no-marker.md).

## How it showed

Three hosts were stopped, and ran for a few seconds with the same keys and ids on empty directories, where they founded a new cell. Back on their own untouched disks, every group asked for `accept-damage`. Nothing was lost by that order.

## Cause

A host has one restart marker, whatever its directory. The second founding overwrites it, and the first cell's disk lacks the batch that it then names.

## Fix

The marker keeps the batch that it requires for each of the last 16 foundings, and a disk is held to that of its own. There is still one file, so a host need not know its founding to open it. Only the newest batch
proves a disk current, so the first cell's hosts come back as after a power cut.

A disk whose founding the marker does not know, or which names none, is held to the last batch that was required in any. A cell whose disks are wiped after a reboot founds itself again, and backups that are
restored after that would otherwise pass for current. So a reboot between the two cells' runs still costs an `accept-damage`, as [a boot on empty volumes](../../docs/known-issues.md) does.

## Test

`a_cell_goes_on_by_itself_after_its_hosts_have_founded_another_elsewhere`. `backups_do_not_pass_after_their_hosts_have_founded_another_cell` holds the other side.

## Cost

The marker's line is 47 bytes longer for each founding.
