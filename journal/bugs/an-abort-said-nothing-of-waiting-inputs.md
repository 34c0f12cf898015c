# At an abort, waiting inputs got no notice

**State:** open in part. **Found by:** an independent test of the SDKs.

## How it showed

Up to 190 inputs of each player stayed in `inputs_waiting` after `CutOff`, with neither `InputSaved` nor `InputLost`.

## Cause

The `Bye` of an abort completed the session by hand, and left out the step that gives up its inputs.

## Fix

An input that was never sent is reported as lost. One that was sent still gets no notice, and only the replay can say what became of it.

The first fix also called an input lost if the turns that the `Bye` said were kept could not hold it. An independent test showed that to be false in 8 games of 8:
the group's live copy added turns afterwards, and one of them had the input. A replica that returns can do the same at any time, so no count is final.

## Test

`at_an_abort_only_the_inputs_that_were_never_sent_are_called_lost`.
