# A hold gave its players half a minute

**State:** fixed. **Found by:** an independent test of holds on real hosts.

## How it showed

After a power cut, players who needed 100 s to return found their match ended: one seat of four had been out, or it was a lobby with `end_on_no_show`.
After backups of such a match, or of a pause, some 60 turns changed though every player came back with them after 35 s. An open seat also held a lobby for 30 s.

## Cause

A room whose players *may* all have gone played on after 30 s, and one outcome was enough for that. Claims stopped counting then, even if no turn had closed.

## Fix

- Such a room waits the same ten minutes as any other. It differs only in that it then plays on, and is not cut off. An outcome counts only if it has started a finish timeout.
- A confirming seat does not shorten the wait if the others' absence would itself end the match, or forfeit it.
- A claim counts until the first turn after the hold has closed.
- Seats that are open or have left are not waited for.

## Test

`a_seat_that_is_out_does_not_end_the_match_of_those_who_return_later`, `backups_from_after_one_outcome_change_no_turn_of_players_who_return_late`,
`a_room_whose_players_may_all_have_gone_waits_ten_minutes_for_them_and_then_goes_on`, `a_lobby_waits_longer_for_a_seat_that_was_loading_only_if_that_would_forfeit`,
`a_claim_counts_until_the_first_turn_after_a_hold_has_closed` and `an_open_seat_is_not_waited_for`.

## Cost

A lobby or a pause to which nobody returns refuses orders for ten minutes, not 30 s. A liar has until the end of a pause. Late claims need format 3.
