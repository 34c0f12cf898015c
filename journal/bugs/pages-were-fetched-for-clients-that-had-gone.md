# One spectator's pass kept other matches' spectators from catching up

**State:** fixed. **Found by:** an independent review (G6, U7).

## How it showed

One pass said `Hello` for one old turn after another. At an edge 80 ms from the leader, another match's spectator got no turn, and then `Overloaded`.

## Cause

Each connection left a fetch in the one queue for that host, and it was dropped only if its whole feed closed.

## Fix

A fetch names the last client that asked for it, and is dropped if that one has gone. Any other that needs it asks again at the next sweep.

## Test

`the_pages_of_those_who_have_gone_are_not_fetched`.

## Cost

A client can wait one sweep longer for a page that it shared.
