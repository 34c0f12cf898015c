# A timeline and a fork got a 404 for a match that exists

**State:** fixed. **Found by:** an independent test of suspected losses.

## How it showed

The timeline of a rescued match got a 404, and so did the fork of a live match into a mistyped cell.

## Cause

Both used the code that says that the match does not exist.

## Fix

A timeline that was not kept is a 409, unless the match's status is gone too. A fork into a cell that is unknown or retired is a 400.

## Test

`a_match_that_exists_gets_no_404_for_its_timeline_or_for_a_fork_into_no_cell`.

## Cost

A backend sees other codes in these two cases.
