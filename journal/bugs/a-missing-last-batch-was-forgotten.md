# A missing last batch of the feed was forgotten

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

The newest batch of a stream vanished from a bucket. After a rolling restart or a retirement, readers were told that they had caught up without its results.

## Cause

No other object names a stream's last batch. Hosts remember it, but passed that on only when somebody read the feed.

## Fix

A host asks the others as it starts. `close-cell` waits while readers wait for a batch. A restart of every host at once still forgot it, and so did an heir if no reader had noticed, until [a later fix](a-restart-of-every-host-hid-a-missing-batch.md).

## Test

`the_last_batch_of_a_stream_is_still_missed_after_a_rolling_restart` and `a_cell_is_not_closed_while_its_readers_wait_for_a_missing_batch`. Both failed without the fix.

## Cost

One call to each other host at a start, and when the cell's hosts change.
