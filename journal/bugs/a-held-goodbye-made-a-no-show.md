# A held goodbye made a ready rival a no-show

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

The only player in play sent a window of inputs and `Leave`. His rival was ready a second later, was kept out while those drained, and forfeited as a no-show.

## Cause

Nobody joins a match that is closing, but those turns still counted against her.

## Fix

A seat that is kept out while it still has time is never a no-show. `start` also leaves a fork's loading player the time that it had for that.

## Test

`a_seat_that_a_held_goodbye_keeps_out_is_no_no_show` and `a_fork_that_is_started_now_leaves_a_loading_player_its_time`.

## Cost

A note of format 3.
