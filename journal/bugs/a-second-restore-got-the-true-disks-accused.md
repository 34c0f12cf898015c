# A second restore got the true disks accused

**State:** fixed. **Found by:** a review of [the witness](../witness.md).

## How it showed

One group stood still after a restore, and matches played in another. The hosts were then started on backups by mistake, and a match was made there. Back on their true disks,
they were told by the bucket that those were old, so the second group stayed stopped.

## Cause

A record fell back on what it had said before a repair only for a disk that awaited none. The true disks awaited the first group's, so the trial's age judged them.

## Fix

While a replica awaits repair, the record keeps the last age of each disk that has run. A disk is named by the incarnation in which it was last found to be old, which an exposed backup
changes before it writes. One that comes back is judged by its own last age, and its next record drops the disks that stood in for it.

To name the groups that await repair would not do, since backups from before the second group await the same ones as the true disks.

## Test

`the_true_disks_play_on_after_trials_of_backups_though_another_group_stands_still` failed without the fix. It also shows that a later backup of the true disks is exposed.

## Cost

The record, which is of format 3, holds up to 17 earlier ages until the repair is over. A match that was made in the trial is lost with its disks, as in a first trial.
