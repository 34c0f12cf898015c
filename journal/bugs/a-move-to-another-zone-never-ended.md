# A move to another zone was begun over and over, or never again

**State:** fixed. **Found by:** an independent review, by reading [an earlier fix](replicas-stayed-in-one-zone.md), and then the story that was written to show it.

## How it showed

- A spare in a third zone lagged, and made way for one in a zone that the group had. The group then kept two replicas in one zone for as long as its leader led, though the first spare was quick again.
- If the copy of a group took long enough for the leader to hear of it, the learner was added and removed every four seconds, for ever.

## Cause

The list of slow learners was cleared only when no host could add a zone, and the slow one could. And a host that is recovering a replica is not settled, so its own copy made the learner unfit for the move.

## Fix

A learner counts for a move for as long as it is up. One that is too slow is noted, whether or not another spare is left, and is passed over for five times `replace_after`.
So a move that is only for a zone's sake ends with such a learner's removal, and is tried again later. In a replacement, a spare that was once slow gets another try too.

## Test

`a_host_that_was_once_too_slow_to_add_a_zone_is_tried_again`, `a_move_to_another_zone_ends_though_its_copy_takes_a_while` and
`a_host_in_another_zone_whose_disk_is_slow_under_load_is_not_tried_over_and_over`.

## Cost

A host that stays too slow is sent a copy of each such group every five or six minutes.
