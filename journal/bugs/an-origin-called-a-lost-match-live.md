# An origin called a match live whose turns were lost

**State:** fixed. **Found by:** the simulator's seed 8100173 of `plain,losses,forget,viewers`.

## How it showed

A match was sealed, and some of its turns were on no disk. Its spectators were told so, but a viewer of its broadcast waited for ever.

## Cause

An edge welcomes the origin at once, and says that turns are lost only after the hosts have looked again. The origin then dialled anew. In between it served the head
of a live match, and only a request that happened to be waiting was refused.

## Fix

The origin remembers the turn at which it was told. Until it gets further, the head gets a 409.

## Test

`a_match_whose_turns_are_lost_is_not_called_live_until_they_are_back`, which failed first.
