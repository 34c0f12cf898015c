# A quitter did not forfeit if its opponent had already sent `Finish`

**State:** fixed. **Found by:** an independent review (M10).

## How it showed

Bob pulled his cable, and Ann sent `Finish` once he was `Lagging`. His drop then ended the match, and the ruling was "undecided",
with no forfeit.

## Cause

Both referees took a seat for a quitter only if it went before the turn with `Ending`.

## Fix

A seat that is dropped in that turn is a quitter if another is still in play. A loser that sends `Finish` too [still gets a
draw](an-early-finish-gives-a-draw.md).

## Test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`, with the reply `FinishEarly`; `web/test/result.test.ts` for
the TypeScript referee.

## Cost

None.
