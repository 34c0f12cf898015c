# A zone that was cut off gave out a batch of which no other had heard

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

With a bucket, a match ended in a zone that was cut off, and the feed there gave its result. The other two zones then gave empty pages without it.

## Cause

Readers do not list the bucket while only one zone is silent. A *match* waited until another zone had heard of its batch, but the batch was served at once.

## Fix

Each host notes how far two zones have heard of each stream. Before it serves more, it tells another zone, and if none answers it withholds the rest. A writer tells its own zone last.

Listing whenever a host is silent would do too, but each read beside a dead host would then cost several requests.

## Test

`a_lone_host_gives_out_only_the_batches_that_another_has_heard_of`.

## Cost

A zone that is alone answers 503 for its newest results, until another returns or the others are given up. If it restarts alone, that goes for all of its cell's feed.

A cell on only two machines withholds nothing, or one dead host would stop its feed. By reading, the bug remains there for a host that is cut off even from its own machine's other hosts.
