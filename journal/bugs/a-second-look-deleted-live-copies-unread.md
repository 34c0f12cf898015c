# A second look at a lost cell deleted its live copies unread

**State:** fixed. **Found by:** an independent test of suspected losses, and one of the operator's tools.

## How it showed

A cell that was given up while only partitioned made another match, and was then stopped. Its successor deleted that match's copy, and the match got no event. The turns that rescued matches had played since went the same way.
If the first look had found no copy at all, there was no second, and a copy that came later left its matches at 503.

## Cause

A group had one batch in the feed, which was taken to mean that it was done for good.

## Fix

The successor watches the copies for as long as it runs, and [repeats the rescue](../repeated-rescues.md).

## Test

`a_cell_that_plays_on_keeps_its_pieces_and_loses_neither_turns_nor_younger_matches`, `turns_that_reach_the_store_after_the_copy_was_deleted_are_joined_to_the_archived_ones`, `a_copy_that_first_reaches_the_store_after_the_rescue_is_rescued` and `no_copy_is_deleted_while_any_of_its_cell_grows`.

## Cost

Each host lists a lost cell's copies every 2 s while there are any, and every 30 s from then on, with a check of the store each time. Copies stay for 100 s longer. A match that played on gets a second `cut_off`. No format changes.
