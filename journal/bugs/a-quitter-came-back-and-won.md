# A loser who had quit came back after the winner had left, and won

**State:** fixed. **Found by:** an independent review (M1).

## How it showed

Bob pulled his cable and was dropped, and Ann left. Bob came back within `abandon_after_s` and finished, and Ann forfeited. A
no-show could do the same.

## Cause

No rule ended a match whose last seat in play had left. The exhaustive test made all of the cheat's moves before the rival's
reply.

## Fix

Such a match ends at once, unless an official removed that seat or has paused the match. The widened test also found that a seat
which came back in the very turn of the rival's `Leave` or `Finish` undid it. It is now too late then.

A review then found that the cheat could rejoin in the turn after its drop, ahead of any real client's answer. So a seat cannot join
for a second after it is dropped or misses the start. A rival that answers later than that can see the `Joined` first.

## Test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`, at the moments `AfterItHasGone` and `AfterTheStart`;
`removing_the_only_seat_in_play_leaves_its_dropped_opponent_time_to_come_back`.

## Cost

A dropped player cannot come back once the last seat in play has left. A seat that returns just after its drop waits up to a
second. The room's checkpoint changed.
