# A restart of every host hid a missing batch of the feed

**State:** fixed. **Found by:** an independent test of the operator's tools, as the rest of [an earlier bug](a-missing-last-batch-was-forgotten.md).

## How it showed

The newest batch of a stream vanished from a bucket. After all hosts had restarted at once, or the cell had been retired, readers were told that they had caught up.

## Cause

Only the hosts' memory said where a stream ends.

## Fix

Each host keeps the heads in the file `feed-heads`. It saves its own before it releases a match, and those that it hears of within a second. A move of the archive voids the file.
`close-cell` also puts them in the bucket, as `cells/<cell>/feed-heads`, where the heir reads them.

A failed save holds no match back, since archiving is what frees a full disk. The other hosts then have the head.

## Test

`the_last_batch_of_a_stream_is_still_missed_after_a_restart_of_every_host` and `an_heir_misses_a_last_batch_that_vanished_before_anybody_read_it`. Both failed without the fix.

## Cost

With a bucket, a host writes and syncs that file for each of its batches, and up to once a second for the others'. An heir reads one more object for each retired cell when it looks at the whole feed.
A bucket that is restored from a backup while the cell is off now needs `accept-archive` too. The object needs format 3.
