# A removal excused a liar who had quit

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

A loser gave a false outcome and left. The backend removed the seat in order to assign it, and the match ended first. Nobody forfeited.

## Cause

The room kept the player's exit, but only an assignment read it.

## Fix

The result gives that exit to the seat's last occupant, and `adjudicate` then does not excuse the seat.

## Test

`a_result_shows_the_exit_of_a_quitter_whose_outcome_forced_its_removal` and `a_removal_does_not_excuse_a_player_whose_exit_was_settled`.

## Cost

A last occupant may have an `exit`.
