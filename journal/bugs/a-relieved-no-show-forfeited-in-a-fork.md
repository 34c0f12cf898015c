# A no-show forfeited in a fork, though its substitute had come

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A player missed the start, and its substitute played. The substitute then missed the fork, whose ruling had the first player forfeit.

## Cause

The referee asked whether the seat had played since the last `Started`. It made the opposite mistake for a player who was dropped and replaced in the parent: that drop was forgotten, though the substitute never came.

## Fix

It asks whether the seat has been seen since the substitute's first turn, and keeps a recorded drop for a player who was replaced before the fork.

## Test

`a_no_show_whose_substitute_came_does_not_forfeit_when_that_one_misses_the_fork`, `a_line_of_forks_from_any_point_gets_the_forfeits_and_the_size_that_its_parent_would_have`.

## Cost

None.
