# A seat could send no input in a match that went on from a thief's

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

A thief used its seat's highest input number, and an official reissued the seat. In a match that went on from that replay, every input of the seat was refused.

## Cause

The new match kept the log's input numbers, but its passes began again at generation 0, whose numbers were used up.

## Fix

Each seat starts at the first generation that leaves it two million numbers. That follows from the log alone, so a late retry of the create still gets the first passes and no substitute's.

## Test

`a_seat_whose_numbers_a_thief_had_used_up_plays_on_in_a_match_from_its_replay`.

## Cost

Such a seat's `pass_generation` is above 0 before any order.
