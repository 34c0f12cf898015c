# Former hosts on backups brought a group's old log back

**State:** fixed. **Found by:** an independent review (R4).

## How it showed

A group had moved to three other hosts. After a power cut its former hosts booted first, from backups, and 53 turns
changed.

## Cause

When every voter of the best log showed a log, the survey asked nobody else, although none of them was current.

## Fix

Without a current majority, a survey waits for every voter and for all other hosts but one. A group that has moved is on
two other disks, so one of those answers. A host that seems well is always waited for, since it may be the only witness
that a disk is old.

## Test

`former_hosts_on_backups_wait_for_the_hosts_that_the_group_may_have_moved_to`, and the model's `two-old-disks`.

## Cost

After a power cut in a cell with two dead hosts, every group waits for one of them, or for `accept-loss` or `remove`.
