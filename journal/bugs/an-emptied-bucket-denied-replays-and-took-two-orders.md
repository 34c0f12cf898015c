# An emptied bucket denied replays, and took two orders

**State:** fixed. **Found by:** a review of the known issues.

## How it showed

`slow-wipe-unnoticed`: a bucket was emptied from its mark on, and the host that had put the mark back restarted. Replays got a 404, and `health` passed.
`second-accept`: after `accept-archive`, the feed waited for a batch that had gone with the bucket.

## Cause

Only one host's memory knew which batch had justified the mark. A batch that was written after the emptying could justify it too, and a listing of the feed could end it with no look at the mark.
After the order, hosts still knew the lost batches as the heads of their streams.

## Fix

The mark names that batch in its metadata. So every host watches it, and looks for it before a denial. The batch must be from before the mark was last seen.
We chose metadata over the hosts' records because it needs no new format and no quorum, and over an object of its own because that would cost a request in every round.

After a move, a host forgets its heads and gaps, and begins a new stream. Had it only stopped naming the lost batch within its old stream, a reader could have skipped one that exists.

## Test

`a_bucket_that_is_emptied_across_a_restart_denies_nothing_and_one_order_accepts_that`, `the_feed_has_an_end_again_once_an_emptied_bucket_is_accepted`, `a_batch_from_after_a_bucket_was_emptied_does_not_bring_its_mark_back`.
`a_bucket_that_is_emptied_slowly_does_not_pass_for_one_with_a_lifecycle_rule` again allows one order only.

## Cost

One more read for each denial and each round, for a day after a mark was put back. A service must keep an object's metadata, as S3 does.
