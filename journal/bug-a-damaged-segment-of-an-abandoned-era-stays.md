# A damaged segment of an abandoned era is never deleted

**State:** open. **Found by:** an independent review (seed 77100224).

## How it showed

After several accepted losses, one host of a simulated cell kept a damaged file that no match needed. Nothing was lost.

## Cause

The file is of a later era than the group's, whose logs were all lost. A host deletes only segments with lower numbers than its checkpoint's.

## Fix

Not tried yet. It needs care, since a replica that is about to follow a later era may need such a file.

## Test

`a_damaged_segment_of_an_abandoned_era_is_deleted` shows the cause, and is expected to fail. The seed showed the bug at 5b9420c5, with `--mix restarts,forget,losses`.

## Cost

None.
