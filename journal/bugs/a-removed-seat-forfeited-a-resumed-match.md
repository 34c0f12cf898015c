# A seat that an official had removed forfeited the match that went on from the replay

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

The seat could not come, since it is `Left` in the log. The result was `no_show` though both players agreed, and with `end_on_no_show` the match ended in its first turn.

## Cause

The new match took only the players' ids from the replay's result.

## Fix

It also takes the removed seats, if they have left within the turns that it keeps, and revokes their passes. A second tester found that our first fix left those valid.
A replay of version 1 has no result, and cannot say.

## Test

`a_seat_that_was_removed_is_no_no_show_in_a_match_that_goes_on_from_the_replay`.

## Cost

One more byte in the entry that creates a match.
