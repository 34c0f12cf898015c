# An ended match's snapshots differed between nodes in format 2

**State:** fixed. **Found by:** three independent tests.

## How it showed

`second_hand` in `archived_snapshots` was filled at some nodes and empty at others. No release has this bug.

## Cause

Format 2 drops that field between nodes.

## Fix

It is empty for a match that ended before format 3.

## Test

`an_ended_match_names_second_hand_backers_only_if_every_node_can_be_told_them`, which failed without the fix.

## Cost

The referee of such a match's fork knows no more of its snapshot than at a02fbb64.
