# A segment of an undone history stayed on a disk

**State:** fixed. **Found by:** the simulator, with `--mix plain,losses,forget,witness` and the seed 81001756.

## How it showed

Long after a group's last match had gone, a host still had a damaged segment of it: "machine 2 lacks a segment". No turn was lost by it.

## Cause

The file was of term 365110. Then all the group's disks went back or lost their logs, and the group went on in term 29906. A compaction deletes only the unneeded segments whose names are below its own, so this one stayed for as long as the group lived.
The seed passed on 0.4, whose compaction has the same rule. We did not trace what made its run differ.

## Fix

A compaction also deletes the segments whose term is above the group's own. It already deleted those of an undone history whose term happened to be lower.

An earlier seed, 58015090, left a damaged segment of a *sealed* group. A sealed group never compacts, so that is not the same fault, and it no longer repeats.

## Test

`a_segment_of_an_undone_history_is_deleted_though_its_term_is_later`.

## Cost

None.
