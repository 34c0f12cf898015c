# A second successor deleted replays that the first would have kept

**State:** fixed. **Found by:** independent tests of the store (S3) and of the operator's tools (O8).

## How it showed

A cell that kept replays for 30 days was retired into one that kept them for a year. That one was lost, and its successor, with 30 days, deleted the first cell's replays on day 35.

## Cause

The retention of inherited replays was the longer of their first cell's and their present one's. The cells between were left out.

## Fix

It is the longest along the whole line of successors, and for ever if one of them recorded none.

## Test

`a_second_heir_keeps_replays_for_as_long_as_the_first_would_have`, and `a_retired_cells_matches_have_been_held_by_each_cell_in_its_line_of_heirs`.

## Cost

One more listing for each cell between, whenever a sweep reads the retention.
