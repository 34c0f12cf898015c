# A quitter's own Leave defeated the winner's dated one

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

A loser who had been dropped came back as the winner left, with 30 KB of inputs and a `Leave`. Hers was not refused, so he was the last to go, and she forfeited.

## Cause

A rival that had asked to leave did not count as being back.

## Fix

Every rival in play that has joined since counts. To leave in the same turn would save it from its forfeit too.
A first fix left out a removed rival, and random matches showed that the match then goes on without her.

## Test

`a_rival_that_is_back_overtakes_a_leave_even_with_a_leave_of_its_own` and `no_player_forfeits_who_plays_on_or_still_has_time_to_come`.

## Cost

None.
