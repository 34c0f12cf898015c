# A postmortem took a sound game's state for the diverged side's

**State:** fixed. **Found by:** an independent test of postmortems.

## How it showed

A game went wrong and died. Its substitute caught up and vouched for the postmortem's turn, so both sides had the same state.

## Cause

A side's state went by seat. So did the suspects that have had their postmortem, which denied one to a newcomer, and to a seat that had once tied with a liar.

## Fix

The room does not count a later game's claim for that turn. A suspect is forgiven if it has a new player, or if later reports put it in the majority.

## Test

`a_sides_state_comes_only_from_the_game_that_gave_its_hash`, `a_newcomers_desync_gets_a_postmortem_though_its_forerunners_had_one` and `a_tie_that_later_reports_have_broken_costs_the_honest_seat_no_postmortem`.

## Cost

That one snapshot lacks the new game's backing. A restarted game that sends no `Login` cannot be told from the old one.
