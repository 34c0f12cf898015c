# After hosts had been replaced, one crash stranded every client of a live match

**State:** fixed. **Found by:** an independent review (C3).

## How it showed

Two of three hosts were replaced during a match, and then the third was killed. Its clients knew no other address, and dialled for ever.

## Cause

A client learns addresses only from its pass and from `Move`, which only a draining edge sent, to its own clients.

## Fix

Each edge remembers which others its clients know. When fewer than two of those have served for 5 s, and there are new ones, it sends every
client `Move` with the present list, at 200 a second in each thread. A new message that only teaches addresses would spare the move, but would
not help games that have shipped.

## Test

`clients_are_told_of_new_edges_at_a_measured_pace_once_few_that_they_know_are_left`.

## Cost

Replacing a host of a cell of three moves each client once, without a gap. The edge does not know a pass's age, so a client that first
connects after all that, with a pass from before it, is not told.
