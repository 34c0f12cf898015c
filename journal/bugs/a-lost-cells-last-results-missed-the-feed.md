# A lost cell's last results missed the feed and searches

**State:** fixed. **Found by:** an independent test of the store.

## How it showed

A partitioned cell was given up, ended a match, and stopped within 5 s. The status had the result, but a reader with a cursor got only empty pages, and a complete search lacked the match.

## Cause

A lost host's stream was listed again only after its next check-in. Nothing looked for a status with no batch. A search dropped the abort's hit, on the belief that the result had one of its own.

## Fix

A lost cell's streams are listed by the same rule as the cell's own: for as long as a check-in names them. The rescue's later passes announce a result that they find beside an abort.
A search drops the abort's hit only once it has found the result's.

One case is left. A cell whose copies have been deleted may reach the store again, store a status, and stop before its batch or any piece. That result is served and found, but has no event.

## Test

`the_last_result_of_a_cell_that_played_on_reaches_the_feed_and_searches`.

## Cost

Two listings for each lost host at every look at the feed, until its stream has expired. A result may be announced twice.
