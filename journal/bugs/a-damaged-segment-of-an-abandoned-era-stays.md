# A damaged segment of an abandoned era was never deleted

**State:** fixed. **Found by:** an independent review (seed 77100224).

## How it showed

After several accepted losses, one host of a simulated cell kept a damaged file that no match needed. Nothing was lost.

## Cause

The file is of a later era than the group's, whose logs were all lost. A host deleted only segments with lower numbers than its checkpoint's.

## Fix

A replica that is about to follow a later era may need such a file. So it is deleted only once every replica on every host that is not lost has
a leader, and none of those is known to be in a later era. A sound file of such an era goes when its replica does.

## Test

The story `a_damaged_segment_of_an_abandoned_era_is_deleted`, which also checks that the file stays while a host is away. The seed showed the bug at 5b9420c5, with `--mix restarts,forget,losses`.

## Cost

None.
