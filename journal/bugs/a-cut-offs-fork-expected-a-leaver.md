# The fork of a cut-off match expected a player who had left

**State:** fixed. **Found by:** an independent test of the promises.

## How it showed

A player left in a pause or a lobby, and the match was then sealed. Its fork gave that player its seat back, or was abandoned for want of it.

## Cause

No turn says that it left, and the status was read only for a live match.

## Fix

A cut-off's status is read too. A suspended match shows no seat as vacant, since those who leave it may return and none can be assigned.

## Test

`a_seat_that_left_in_the_last_pause_of_a_cut_off_match_stays_gone_in_its_fork`, which failed without the fix.

## Cost

None.
