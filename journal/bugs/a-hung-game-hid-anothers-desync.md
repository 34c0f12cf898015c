# A hung game hid another's desync from its player

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

Two of four seats disagreed with a third, and the fourth reported nothing. The third got no `OutOfSync` until the match ended. No release had this.

## Cause

The SDKs waited for the flag that names a minority, so that quick liars alarm nobody. That wait had no end.

## Fix

They wait 25 turns, and then give the notice without reloading. So two liars can still cause that notice, if most honest seats are that far behind.

## Test

`an_outnumbered_game_is_told_though_a_silent_seat_keeps_the_flag_undecided`, and its twin in TypeScript.

## Cost

None.
