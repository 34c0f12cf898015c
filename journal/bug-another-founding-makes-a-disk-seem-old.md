# A cell that is founded again in other directories makes the first cell's disks seem old

**State:** open. **Found by:** an independent tester of [the marker's new name](bug-a-backup-in-a-new-directory-had-no-marker.md).

## How it showed

Three hosts were stopped, and ran for a few seconds with the same keys and ids on empty directories, where they founded a new cell. Back on their own untouched disks, every group asked for `accept-damage`. Nothing was lost by that order.

## Cause

A host has one restart marker, whatever its directory. The second founding overwrites it, and the first cell's disk lacks the batch that it then names.

## Fix

Not made. Ignoring a marker of another founding is unsafe: a cell whose disks are wiped founds itself again, and backups that are restored after that would pass for current.
It takes a marker for each founding, which a host does not know when it first opens the file. The old name is no way back, since it let turns change.
Until then, give such a run a `RUNTIME_DIRECTORY` of its own.

## Test

`a_cell_goes_on_by_itself_after_its_hosts_have_founded_another_elsewhere` is expected to fail.

## Cost

None.
