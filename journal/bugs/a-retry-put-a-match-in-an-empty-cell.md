# A retried create put a match in a cell that had been found empty

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A keyed create was interrupted between tying its key and making its match, and `close-cell` then succeeded. Every retry got "no room", but made the match. A plain `retire-cell` lost it.

## Cause

A sealed cell carried the create out, and refused only its answer.

## Fix

It refuses before its core is asked. An empty cell's answer sends the retry to the archive, and otherwise asks for a new key.

## Test

`the_retry_of_an_interrupted_create_puts_no_match_in_a_cell_that_was_found_empty`, which found six matches without the fix.

## Cost

None.
