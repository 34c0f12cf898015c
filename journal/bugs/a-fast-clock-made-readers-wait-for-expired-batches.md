# A fast clock made readers wait for batches that had expired

**State:** fixed. **Found by:** an independent test of the store (S4).

## How it showed

One host was 100 days ahead while another restarted. On day 17 a new reader of the feed got a 503 for good, and `health` asked for
batches to be restored that had rightly been deleted.

## Cause

Of two clocks that disagree, a host dates its batches by the later. Readers went by those dates, and the sweep by the store's.

## Fix

The sweep keeps a batch for as long as a reader would wait for it: until [both dates](../two-dates.md) have passed.
To date batches by the store alone would have let its clock hide one that is missing.

## Test

`a_batch_that_its_host_has_dated_too_late_stays_for_as_long_as_readers_would_wait_for_it`.

## Cost

Up to a day's batches stay longer, by as much as the clock was ahead.
