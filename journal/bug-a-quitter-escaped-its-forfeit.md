# A quitter did not forfeit if its opponent had already sent `Finish`

**State:** fixed. **Found by:** an independent review (M10).

## How it showed

Bob pulled his cable, and Ann sent `Finish` once he was `Lagging`. His drop then ended the match, and the ruling was "undecided",
with no forfeit.

## Cause

Both referees took a seat for a quitter only if it went before the turn with `Ending`.

## Fix

A seat that is dropped in that turn is a quitter if another is still in play.

The cheat had two more ways to the same ruling: to send `Finish` before it pulled its cable, or to come back and send `Finish` or
`Leave` after Ann's. The turns do not show when a seat finished. So the room notes which seats were missing when the last seat to
play on finished, and gives them as `walked_out` in the new `remarks`. Two seats that finish in each other's presence still draw.

## Test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`, with the reply `FinishEarly`; `web/test/result.test.ts` for
the TypeScript referee.

## Cost

The status has `room.remarks`, and a replay of version 2 has them after its result, where older readers ignore them. The room's
checkpoint and notes changed.
