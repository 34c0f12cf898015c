# After hosts had been replaced, one crash stranded every client of a live match

**State:** fixed. **Found by:** an independent review (C3).

## How it showed

Two of three hosts were replaced during a match, and then the third was killed. Its clients knew no other address, and dialled for ever.

## Cause

A client learns addresses only from its pass and from `Move`, which only a draining edge sent, to its own clients.

## Fix

When a third of the other edges have been removed, or have not served for a minute, an edge sends every client `Move` with the present
list, at 200 a second in each thread. A first version guessed which edges its clients knew. It missed those that had fled to it with old
passes, and moved others in the middle of an outage.
A new message that only teaches addresses would spare the move, but would
not help games that have shipped.

## Test

`clients_are_told_of_new_edges_at_a_measured_pace_once_few_that_they_know_are_left`.

## Cost

Removing a node of a small cell, or losing one for a minute, moves each client once, without a gap. A client that is not connected at that
time is not told.
