# A seat that had quit in a recorded log did not forfeit

**State:** fixed. **Found by:** an independent review (by reading).

## How it showed

A seat left an undecided duel, and a new match went on from that replay. The seat could not play in it, and was neither a quitter nor a no-show.

## Cause

Both referees forgot who had gone at each `Started`, and the room counts a seat that left in the log as having played.

## Fix

They forget only the seats that were dropped, which may come again, and are no-shows if they do not.
They also forget a seat that has no player's id. Its log may have been of version 1, which cannot say whether an official removed it.

## Test

`a_seat_that_left_in_a_recorded_log_is_a_quitter_and_one_that_was_dropped_there_may_come`, and its twin in `web/test/result.test.ts`.

## Cost

A referee needs the new SDK.
