# A seat that had quit forfeited nothing in the match that went on from the replay

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

One of three left. The match went on from its replay, and ended undecided. Both referees gave no forfeits.

## Cause

They forgot every departure at `Started`, and left those seats to `no_show`. But the room does not count a seat that has left as a no-show.

## Fix

A seat that played in a recorded log and left it is a quitter, unless the result says that it was removed, or names no player for it.

## Test

`a_seat_that_left_the_recorded_log_is_a_quitter_of_the_match_that_goes_on_from_it`, and the same in `web/test/result.test.ts`.

## Cost

A replay of version 1 cannot say that a seat was removed, and names no players. So in a match that goes on from one, no seat forfeits for having left it.
