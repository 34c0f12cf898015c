# A seat that had gone came back in a fork

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

A player who left in a pause was expected in the fork. A cheat who was removed in a pause or a lobby got a working pass, once the fork was rewound to its start or if the match had ended in its first turn.

## Cause

A match that stands still has no turn to say `Left`. That came beside `Ending` or `Started`, in the first turn that the fork lacks.

## Fix

A suspension's last turn says `Left`. Otherwise `LogReader` takes such seats from the status, or from the turn after the cut, and the fork's first turn says `Left` ahead of `Started`, so that they are quitters and not no-shows. Players who end a match by leaving may still come back to it, as `resume_from` needs.

## Test

`seats_that_go_in_the_pause_before_a_suspension_leave_in_its_last_turn_and_have_no_vote`, `seats_that_go_in_a_last_pause_stay_gone_in_a_fork_and_in_its_rewind_and_are_no_no_shows`, `a_seat_that_was_removed_from_a_lobby_stays_out_though_the_match_never_played`.

## Cost

Format 3, for a player who left a match that was not suspended.
