# A host that was cut off from its cell stayed the way into it

**State:** fixed. **Found by:** an independent test of a league of several cells.

## How it showed

One node got a 503 for every request about another cell's match, while that cell's majority served it.

## Cause

Each node keeps to one host of another cell for as long as it answers, and `unavailable` is an answer.

## Fix

A host that answers so, or with an incomplete page, is tried after the others. It is not taken for dead.

## Test

`a_host_that_answers_but_cannot_serve_is_tried_last_and_not_taken_for_dead`.

## Cost

Requests that were already at that host still fail, after 8 s. A node may open a connection to each host of a cell that is in trouble.
