# In a rush, every host gave out the whole room

**State:** fixed. **Found by:** an independent test of overload.

## How it showed

Six hosts with room for 2,900 seats admitted up to 8,010, when 200 creates at a time came to each.

## Cause

The rush made the coordinator miss its 250 ms. Each host then decided alone, with no knowledge of the others' reservations. A new coordinator did the same,
a cell that could not be asked admitted everything, and a reservation lapsed after 5 s however long its create took.

## Fix

A host that may lack some reservations gives out only its part of a quarter of the room, and further creates wait for a coordinator for up to 8 s.
A create asks again if its cell did not answer, and renews its reservation every 3 s. **It costs** that wait, and the call `hold` in format 5.

## Test

`a_rush_takes_no_more_than_there_is_room_for_though_the_coordinator_is_slow`, `the_next_coordinator_does_not_give_out_the_room_that_the_last_has_just_given`
and `matches_that_are_slow_to_be_made_keep_their_room`.
