# A suspension made replaced players quitters

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A player who was out left, and was replaced. The ruling on the suspended match had him forfeit, though its fork decided the game.

## Cause

`adjudicate` excused a suspended match's present players, but not its former ones.

## Fix

It excuses both. The fork lists the former players, so its ruling says whether they quit.

## Test

`a_replaced_player_gets_the_same_ruling_in_two_sittings_as_in_one`.

## Cost

A fork that was made before format 3 lists none, so no ruling names such a quitter.
