# Seats without links waited for a dead bucket

**State:** closed: every match now [waits for the store](../waiting-for-the-store.md) after a power cut. **Found by:** an independent test of upgrades.

## How it showed

A match stands still until the bucket is back, though all its players have returned. `health` says so. In `a02fbb64` it resumed. A power cut takes the bucket too, the cell still uses format 2, and the clients send no `Link`.

## Cause

In format 2 the last turn is in doubt, so those seats confirm nothing, and only the archive can say that the match has not ended.

## Fix

None has been tried. Every seat's return at the log's very end could answer `may_have_ended`. But without links, those seats may have had other turns with the same numbers, so that is not plainly safe.

## Test

`seats_that_send_no_link_play_on_in_format_2_after_a_power_cut_that_takes_the_bucket`, which is expected to fail. It first passes without the trigger.

## A fix that was undone

3f9c9044 resumed without the bucket once every seat was back. An independent test then had an archived match play on after backups, which is worse than the wait.
