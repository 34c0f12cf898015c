# Seats without links waited for a dead bucket

**State:** fixed. **Found by:** an independent test of upgrades.

## How it showed

A match stands still until the bucket is back, though all its players have returned. `health` says so. In `a02fbb64` it resumed. A power cut takes the bucket too, the cell still uses format 2, and the clients send no `Link`.

## Cause

In format 2 the last turn is in doubt, so those seats confirm nothing, and only the archive can say that the match has not ended.

## Fix

In format 2 the archive is not needed once every seat is back, and one of them has claimed a turn in doubt within 3 s of the log's end. No such turn is served during a hold, so that
claim can be repeated to a new leader. With a bucket that answers, the same seats already let the match play on.

## Test

`seats_that_send_no_link_play_on_in_format_2_after_a_power_cut_that_takes_the_bucket` failed without the fix.
`seats_that_send_no_link_need_the_bucket_in_format_2_if_one_is_away_or_all_are_far_behind` shows its limits.

## Cost

Format 2 [cannot tell a deposed leader's turns](seats-without-links-confirmed-a-deposed-leaders-turns.md) from those that such seats had. If backups bring those back while the bucket is down, and
every seat returns, the match now plays on even if it has since been archived. Format 3 is unchanged.
