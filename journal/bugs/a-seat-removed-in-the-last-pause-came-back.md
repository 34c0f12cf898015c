# A seat that was removed in the last pause had its seat back in the match that went on

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

An official paused, removed a cheat, and ended the match. In the match from that replay the cheat could play, or else was a no-show.

## Cause

Its `Left` was in the turn with `Ending`, which is never kept, and [only seats that had left](a-removed-seat-forfeited-a-resumed-match.md) stayed removed.

## Fix

If every turn before `Ending` is kept, so is every removal. The first new turn says `Left`.

## Test

`a_seat_that_was_removed_in_the_last_pause_stays_out_of_the_match_that_goes_on`.

## Cost

None. To undo such a removal, keep one turn fewer.
