# An edge asked again for a pause that it had not seen granted

**State:** fixed. **Found by:** an independent reading of the edge's code.

## How it showed

A player's vote paused the match, and it resumed, in turns that the edge's feed skipped as it reopened. At the next failover the edge sent the vote again.

## Cause

The feed counted pauses only in live turns. Its players got the skipped ones from pages.

## Fix

It counts those in the pages of skipped turns too.

## Test

`a_pause_that_was_granted_in_turns_that_the_feed_skipped_is_not_requested_again`.

## Cost

None.
