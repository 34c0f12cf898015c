# A host that started beside a slow store never used it

**State:** fixed. **Found by:** an independent test of the store.

## How it showed

With 3 s for each request, nothing was archived for two minutes after a rolling restart, and no match resumed after a power cut.

## Cause

The review of the store, with its check-in, had 10 s in all for five requests or more in a row. Each round began again. The probe of conditional writes had the same limit.

## Fix

Sequences of requests have no limit of their own, since the client times each request. The check-ins are still compared before the store is confirmed.

## Test

`hosts_that_start_beside_a_slow_store_come_to_use_it`.

## Cost

If the store freezes in the middle of a review, that round lasts until the client gives up on the request, which is 20 s or more instead of 10 s. A store that takes over 10 s to serve the mark still counts as down. No format.
