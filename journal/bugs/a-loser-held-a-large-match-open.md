# One loser held a large match open

**State:** fixed. **Found by:** an independent review.

## How it showed

In a match of nine seats, seven sent `Finish` when they were out, and stayed. The winner of the last duel gave its outcome and the loser gave none.
The match never ended. One of eight seats did.

## Cause

In a large match, seats that are out count against an ending, so that two liars cannot stop the last duel. So one of them beside the loser outweighed the winner.

## Fix

A large match also ends when it has an outcome and only one seat plays on, as a small one does. Two losers who collude can still hold it open
while as many seats that are out stay and give no outcome.

## Test

`a_loser_does_not_hold_a_large_match_open_beside_seats_that_are_out`.
