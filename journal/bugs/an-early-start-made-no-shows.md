# The first player after a start made the others no-shows

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

After `start`, the only player in play gave a false outcome or pulled its cable. The match ended, and a rival who had most of `start_timeout_s` left was a no-show.

## Cause

The others were excused only if the match finished with no outcome, and the cheat chose how it ended.

## Fix

Nobody who has not left is a no-show before that time.

## Test

`nobody_is_a_no_show_before_its_time_however_a_match_that_was_started_now_ends`.

## Cost

It holds for a start that is ordered in format 3.
