# An edge's freeze counted against a seat

**State:** fixed. **Found by:** an independent test of absences.

## How it showed

A seat's line was silent, or broke, while its edge and most of its hosts were frozen. It was dropped up to 8 s before its `drop_after_s` was over.

## Cause

An edge dates an absence from when it last heard the player, and that span included its own freeze.

## Fix

A thread that has not looked at the clock for a second takes that time out of every client's silence, before it times one out or reports one gone.

## Test

`an_edges_own_freeze_is_no_part_of_a_players_silence`.

## Cost

A dead line is noticed later by the length of the freeze.
