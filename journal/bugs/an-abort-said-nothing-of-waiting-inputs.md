# At an abort, waiting inputs got no notice

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

Up to 190 inputs of each player stayed in `inputs_waiting` after `CutOff`, with neither `InputSaved` nor `InputLost`.

## Cause

The `Bye` of an abort completed the session by hand, and left out the step that gives up its inputs.

## Fix

It takes the same way as an ending. But that `Bye` may come without the turns that were kept, and `InputLost` would be false of an input in one of those.
So an input that such a turn may hold still gets no notice, and only the replay can say.

## Test

`at_an_abort_the_waiting_inputs_are_lost_unless_a_kept_turn_that_never_came_may_hold_them`.
