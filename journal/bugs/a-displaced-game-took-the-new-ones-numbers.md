# A displaced game took the new game's input numbers through its standby

**State:** fixed. **Found by:** an independent check of the promises.

## How it showed

A player started its game again while the first copy's gateway was cut off. Turns held the old game's inputs after the new one's first, and the new game lost inputs.

## Cause

The old game's standby brought the new game's input, and it numbered on from that. Its next copy then directly followed the seat's last, which is all that the room asked of a standby.

## Fix

A client whose standby brings another game's input closes its connections and asks for the seat, which tells it that it is superseded. For older clients, the room takes no input from a standby until 15 s after the last report of the seat's earlier game, unless that game's pass is revoked.

## Test

`a_game_whose_standby_brings_another_games_input_sends_nothing_until_it_is_welcomed_again`, its twin in `web/test/standby.test.ts`, and `a_displaced_games_standby_cannot_take_the_new_games_numbers`.

## Cost

If an edge fails within 15 s of a game's restart, that game's inputs wait until it has moved. An older client that was over 15 s behind in its reports can still take numbers.
