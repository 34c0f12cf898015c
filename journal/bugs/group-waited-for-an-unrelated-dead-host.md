# A group with two intact disks waited for an unrelated dead host

**State:** fixed. **Found by:** an independent review (R8).

## How it showed

After a power cut one host had a new disk, and a host that had never held the group stayed dead. There was no turn in 80
s.

## Cause

A voter that showed nothing made the survey wait for every host of the cell.

## Fix

[All but one are enough](former-hosts-revived-an-old-log.md), if most voters have their logs and nothing seems to be
missing.

## Test

`a_power_cut_with_one_wiped_disk_does_not_wait_for_an_unrelated_dead_host`.

## Cost

The absent host may have replaced a voter, and have the only copy of the latest turns. If the voter that knew of that is on
[a backup that nobody knows to be old](unwitnessed-backup-passes-for-a-power-cut.md), the group now goes on without them.
