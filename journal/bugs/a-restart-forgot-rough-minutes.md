# A restart took rough minutes out of the overview

**State:** fixed. **Found by:** a review.

## How it showed

The overview's last five minutes looked smoother just after a host had died or restarted.

## Cause

Only the leader that had counted a minute knew of it.

## Fix

A group's replicas share its counts once a second, and the overview takes the greatest of each group's. They are lost only if all three stop at once, as timelines are.

## Test

`a_rough_minute_outlives_the_restart_of_every_host_in_turn_and_then_expires` and `the_minutes_that_a_restarted_host_had_counted_still_count_once`.

## Cost

It needs format 3, and up to about 500 bytes a second from each group to each follower.
