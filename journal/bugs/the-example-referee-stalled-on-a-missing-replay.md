# The example referee stalled for good on a replay that was gone

**State:** fixed. **Found by:** an independent review (by reading).

## How it showed

One match of a page of the feed had expired, or been accepted as lost. The referee read that page again every second, and ruled on no later match.

## Cause

It took a 404 for an error that would pass.

## Fix

It rules such a match void, as it does one whose turns are lost.

## Test

`the_referee_reads_on_past_a_match_whose_replay_is_gone`.

## Cost

None.
