# The example referee had a cancelled lobby's absentees forfeit

**State:** fixed. **Found by:** an independent reading of the example.

## How it showed

The backend ended a match that was still waiting. Whoever had not come yet forfeited it.

## Cause

Such a match starts and ends at once, so its result has no-shows. docs/season.md tells a referee to check for that, and the example did not.

## Fix

It voids a match whose `Started` and requested `Ending` are in one turn. The reason alone would also excuse a real no-show of a match that the backend ended later.

## Test

`the_referee_counts_no_forfeit_in_a_lobby_that_was_cancelled`.

## Cost

None.
