# A substitute's device was blamed for the time that its seat was empty

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A game took a seat 12 s after the last had died, and caught up at once. The console said that it had been 11 s behind.

## Cause

A hung game tells nothing, so its lag is read from its missing hash reports. Those were counted by seat.

## Fix

A connection owes no report from before it came. That holds for a restarted game too, and for the lag that other players are told.

## Test

`a_game_lags_by_its_own_silence_and_not_by_that_of_the_game_before_it`.

## Cost

None.
