# An edge's fault never grew old

**State:** fixed. **Found by:** the simulator's seeds 57000487, 57003311 and 58009073.

## How it showed

A timeline blamed an edge for a player who had restarted its own game, 7 or 11 s after the last fault.

## Cause

A leader keeps the run of turns in which a seat's edge last had trouble, and blames the edge for a stall within two seconds' worth of turns of that. Two things kept such a run fresh:

- Turns do not advance in a lobby, so an edge that died there had died "two turns ago" when the match began.
- A silence too brief to stall anybody was forgotten only if it began a run. One that came within 32 turns of a real fault prolonged that fault, and an edge that had one each second prolonged it for ever.

## Fix

A seat that connects while no turns flow starts with a clean record, and a brief silence puts back the record from before it. Both only withhold blame, so the stall's cause is then `unknown`.

The first version forgot that no turn closes in a recovery check either, and the next sweep found that. Faults are still dated in turns, so a player who stays connected through such a wait keeps its edge's record.

The first two seeds had games that restarted, so we first thought of never blaming an edge for those. That would have hidden the two causes from the seeds, and left them for every other stall.

## Test

`an_edge_that_was_lost_in_the_lobby_is_not_blamed_for_a_later_restart_of_a_game` and `a_sound_edge_is_not_blamed_when_several_players_restart_their_games`, and `an_edge_that_was_lost_in_a_hold_is_not_blamed_for_a_later_restart_of_a_game`. Each failed before.
