# A lost segment was reported after its last match had been released

**State:** fixed. **Found by:** the simulator (seed 90026355 of `--damage`).

## How it showed

Every copy of a segment was damaged just after its only match had been archived and released. The hosts went on asking each other for it, and
counted it as missing, until their group's next compaction had cooled. Nothing was lost.

## Cause

A host wants every segment that its checkpoint names, and the checkpoint was from before the release.

## Fix

A replica drops a lost segment as soon as its state shows that no room needs it.

A reviewer found a sibling, and so did seed 97001499: if other matches still needed the segment, and all the damage was in the released one, `health` failed until they had ended.
A lost segment is now rewritten with only the rooms that are left, once in each round of asking, and counts as whole if it then passes its checks.

## Test

`a_lost_segment_is_no_longer_sought_once_its_last_match_is_released` and `a_segment_whose_only_damage_is_in_a_released_match_is_made_whole`.

## Cost

None.
