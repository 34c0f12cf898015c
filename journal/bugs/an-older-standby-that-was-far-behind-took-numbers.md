# A displaced game that was far behind took the new game's input numbers

**State:** fixed. **Found by:** a review of an earlier fix.

## How it showed

A game on the SDK of a02fbb64 was over 15 s behind in its reports when another took its seat. Its standby's copies landed after the new game's first input.

## Cause

The 15 s in which the room takes no copy ran from the old game's last report. In format 2 a new leader knew nothing of them.

## Fix

They run from the new login, which format 3 saves as `TwoGames`, and again from any report on the seat's standby that is over 15 s old. In an older format a new leader waits 15 s for every seat whose login is not its first connection's.

## Test

`the_standby_of_a_displaced_game_that_was_far_behind_cannot_take_the_new_games_numbers` and `a_displaced_game_takes_no_number_from_a_new_leader_nor_while_it_stays_unaware`.

## Cost

Format 3 has one more note. While a cell uses format 2, such a seat's inputs wait until it has moved if its edge fails within 15 s of an election.
