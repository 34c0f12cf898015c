# One group that stood still switched the witness off

**State:** fixed. **Found by:** an independent test of [the witness](../witness.md).

## How it showed

After a restore, one group was left waiting for a better disk while new matches played in others. Backups from that time then passed for a power cut, beside a working bucket.

## Cause

A host wrote no record while any replica awaited repair, so that a trial of backups would not get the original disks accused.

## Fix

It writes all the same, and the record also keeps what it said before. A disk that awaits repair is judged by the latest age, as every backup from that time does await it.
Any other disk is judged by the earlier one.

## Test

`backups_are_exposed_though_another_group_has_stood_still_since_before_they_were_made` failed without the fix.

## Cost

The record, which is of format 3, has a new field. An original disk that has itself lost the end of its log is also told that it is old after a trial.
