# A cheat quit without a forfeit, by lying about a turn before its reissue

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A player got a new pass for its own seat, sent one false hash about an earlier turn, and left. Among three seats it did not forfeit.
In a duel the lie gave the honest game `OutOfSync`. That game left and forfeited, and the cheat was ruled honest.

## Cause

The room compared a hash that the referee then left out, because either pass might have sent it. The seat had two hashes for the turn, so the flag
listed it in the minority with its true first one. The referee took any such seat for a victim of colluders.

## Fix

- A seat counts as wrongly outvoted only if the majority's hash is false.
- A seat that leaves after a final tie between its true hash and false ones is no quitter. Its game was told the same as an outvoted one.
- A fork has none of its parent's reports. So its substitutes, and the players of seats that it filled, answer for what they say of recorded turns.

We first had the room ignore what a new pass says of a turn that the old one had reported. That broke P17 (divergence flagged), which allows a report to be
as late as it likes: seed 26 of the simulator's `--officials` showed it. So the lie is still flagged, and the ruling blames nobody for it, since a replay does not
say which pass sent a hash. It no longer excuses the liar or makes a quitter of its rival.

## Test

`a_seat_that_has_outvoted_itself_is_still_a_quitter`,
`a_seat_that_leaves_once_a_lie_has_put_its_game_out_of_sync_is_no_quitter`, `a_forks_substitute_answers_for_what_it_says_of_the_recorded_turns`.

## Cost

No format. A referee must be rebuilt with the new SDK. In a duel with a liar, an honest player who leaves no longer forfeits beside it.
