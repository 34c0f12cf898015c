# Each new leader made an input that named a far turn wait for another second

**State:** fixed. **Found by:** the audit of the promises, as the known issue `far-input-waits-twice`.

## How it showed

An input whose `not_before` was over a second ahead waited for 2 to 3 s if its match got a new leader meanwhile, which broke P7 (inputs are answered).

## Cause

Only the leader limited the wait to a second. The edge kept the turn that the client had named, and sent that to each new leader.

## Fix

The edge limits the turn that it keeps, once, when the input arrives.

## Test

`a_new_leader_is_told_of_no_turn_that_was_over_a_second_ahead_when_its_input_came`.

## Cost

None. A client that itself sends the input again, at another edge, still begins a new second.
