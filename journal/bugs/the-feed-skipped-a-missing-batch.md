# One 404 from the bucket made the feed's cursor skip results for good

**State:** fixed. **Found by:** an independent review (S8).

## How it showed

While a bucket answered 404 for objects that it had just listed, a reader's cursor passed six results of six.

## Cause

A batch that could not be found was taken for one that had expired.

## Fix

A batch that was listed is waited for. Each batch dates the one before it, and that one is passed only if it is 14 days
old. Otherwise `health` reports it until it is back, or until `admin accept-archive` puts an empty batch in its place. A
404 from a bucket also counts only if the archive's mark can be read just afterwards.

## Test

`a_batch_that_is_missing_before_its_time_is_waited_for_until_its_loss_is_accepted`.

## Cost

Batches have a new member, `previous_unix_s`. Deleting a damaged batch no longer lets readers pass it: that takes the
new command, and its route `POST /v1/cluster/accept-archive`.
