# Two losers held a large match open

**State:** fixed. **Found by:** a review, and shown by an independent test.

## How it showed

Five seats of nine were out and stayed. Two winners gave their outcome, two losers gave none, and the match never ended.

## Cause

Seats that are out count against an ending, so that two liars cannot stop the last duel. The room sees the same in both cases.

## Fix

Such a match ends, but the fewer back the outcome, the later: after 40 s with nine seats and the default timeout, and after 13 minutes with 160.

## Test

`two_losers_do_not_hold_a_large_match_open_beside_seats_that_are_out`.

## Cost

Two liars can now stop a last duel that outlasts that wait. They forfeit, and the match can be resumed.
