# The loss of a batch that the bucket still listed could not be accepted

**State:** fixed. **Found by:** an independent review (S8).

## How it showed

A bucket listed a batch of the feed, gave a 404 for it, and refused to create it. The feed waited, and `accept-archive` failed until the name was deleted by hand.

## Cause

The empty batch that takes a lost one's place was written on the condition that its name is free.

## Fix

If that fails, and the batch is still absent, the operator's order overwrites it.

## Test

`the_loss_of_a_batch_that_a_bucket_still_lists_can_be_accepted`.

## Cost

None.
