# Honest matches were `unconfirmed` if an outcome came after `Ending`

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

All seats gave the same true outcome, and the result was `unconfirmed`, against Q15 (the agreement of the table). There were three cases: a game that the backend's `end` decides,
a player who is out and gives its outcome just after the others have ended the match, and a slow player whose outcome is over 10 s late.

## Cause

[An earlier fix](the-turns-after-ending-decided-a-game.md) dated each outcome by its arrival, and let none count that arrived after `Ending`.

## Fix

A seat's messages arrive in order, and the protocol says when its reports are due. So an outcome that comes ahead of the report for turn n rests on no turn after n + 8, and one that comes ahead of the
final hash on none after `Ending`. The room dates a late outcome so. It saves with it the newest turn that the seat had reported, or a report that is sent again would make it look older.
A cheat can falsify only the date of its own outcome, which proves nothing without an honest seat's.

The turn that holds `Ending` counts only if the backend asked for it. TypeScript's `Runner` stops after that turn, since it would otherwise send the final hash before the game saw it.

A seat that had finished before `Ending` need only give the same outcome, if two others were in time. It could have left, with the same result.

| Other rules | Why not |
|---|---|
| Count the late outcome of any seat that had finished | In a duel, a rival who finishes after the cheat's drop may then lose in the last turns. |
| Count every late outcome once two were in time | Two teammates could play the attack on the other team. |
| Count every outcome after the backend's `end` | The cheat still chooses between one and twenty turns, by keeping its final hash back. |
| Close no turn between `Ending` and `Ended` | Every outcome would be in time, but a slow seat would stall the others for 2 s, against P10 and P11. |

Neither `adjudicate` changes: whatever is now `agreed` was decided by the turn that holds `Ending`, which is what they ask.

## Test

`a_late_outcome_confirms_a_game_that_was_decided_in_play_and_no_other`, `a_game_that_the_backends_end_decides_is_agreed`, `the_late_outcome_of_a_seat_that_was_out_completes_an_agreement`,
and "a game that the backend's end decides can give its outcome ahead of its final hash" in `web/test/client.test.ts`. In `a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`
the backend may now end the match, and the rival's outcome goes ahead of its report.

## Cost

An outcome's note and a room's checkpoint have new layouts. After the backend's `end`, a TypeScript game sends its final hash a frame later.
[One case](an-outcome-behind-its-final-hash-confirms-nothing.md) is left.
