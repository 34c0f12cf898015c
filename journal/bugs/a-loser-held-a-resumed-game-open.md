# A loser held a resumed game open

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

The winner gave her outcome and left. The loser forced a cut-off, and never finished in the fork, which no rule could end.

## Cause

A fork took over `Left`, but no outcome, and a seat that has left cannot give one again.

## Fix

A fork has the outcomes and the `Finish` of the seats that had left.

## Test

`a_loser_cannot_hold_open_the_fork_of_a_game_whose_winner_has_left`.

## Cost

Format 3. A liar's outcome is handed down too, until the backend removes its seat.
