# Pages of long-lived matches took gigabytes of a host, and stopped the export for good

**State:** fixed. **Found by:** independent tests of the guards and of sizes.

## How it showed

A drop-in match of eight seats with 2,000 assignments has a status of about 400 kB. With a few hundred such matches:

- 32 readers of the feed or of a listing, with the read-only key, took a host past 2 GiB;
- one page of the feed had over 256 MiB, which PostgreSQL refused as one value. The export's cursor could never pass it.

## Cause

Listings, searches and the feed ended a page by its matches and seats. A status also grows with its ledger and its outcomes.
A batch of the feed had no limit at all, and a page cannot end within one.

## Fix

All three end a page at 1 MiB of statuses, measured as they are packed between servers. That measure takes in any field that is added later,
and is cheap enough for the replica thread, which JSON is not. A host puts as much into one batch, and a reader of the feed holds
no more than a page of batches that have come out of order. The export saves a page in slices of 8 MiB, in one transaction, since batches of 0.4 may be of any size.

A first version still began each page by fetching 32 batches, of which seven fitted. A host now guesses from the last page that it read.

A listing needed care. Its asker used to tell a full page from a last one by counting again, and a node of 0.4 counts only seats. It would have taken a page that
ended by its bytes for the last, and left matches out. So a cell now says where its page ends, and fills it in the old way for an asker that does not
say that it understands. Hosts end their own answers by bytes only once their cell uses format 5.

## Test

`listings_searches_and_the_feed_end_their_pages_by_bytes_and_miss_nothing`, `a_page_of_the_feed_ends_by_its_bytes_whichever_batch_comes_first`,
`results_that_wait_together_go_into_batches_of_about_a_page`, `a_page_that_is_too_large_for_one_statement_is_saved`.

## Cost

The call `list` has one more field in format 5, and nothing that is stored changes. Until a cell uses format 5, its hosts still build long answers to a listing.
A page of large matches is shorter, which the API always allowed. A burst of large results takes more writes to the store.
