# A rescue made a batch that was too large to store

**State:** fixed. **Found by:** an independent test of the limits of size.

## How it showed

A lost group had 100 matches with statuses of 700 KB. None reached the feed, the rescue was repeated for ever, and `health` passed.

## Cause

A group's events were one batch, and JSON beyond 64 MiB counts as damaged.

## Fix

A group has as many batches as it needs, each with up to 4 MiB of statuses. `health` reports a rescue that keeps failing.

## Test

`a_rescue_announces_each_ending_once_in_batches_of_bounded_size`.

## Cost

Each batch is a stream of the feed, and so takes a place in cursors for 14 days.
