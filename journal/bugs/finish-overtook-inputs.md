# `Finish` overtook its own seat's inputs

**State:** fixed. **Found by:** an independent review (K13).

## How it showed

Of eight inputs that waited for their seat's rate, the same seat's `Finish` lost four.

## Cause

`Leave` waited for the seat's queue, but `Finish` and an outcome counted at once.

## Fix

A seat is done only once the inputs that it sent before are in a turn. Later inputs do not hold it back. An outcome is still
saved, and dated, when it arrives.

## Test

`neither_a_finish_nor_an_outcome_overtakes_the_inputs_before_it`.

## Cost

A match ends a turn later if an input comes in the same tick as the last `Finish`.
