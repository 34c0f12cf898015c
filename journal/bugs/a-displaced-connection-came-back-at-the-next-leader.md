# A displaced connection could give up its seat at the next leader

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

A player sent `Leave` to an edge that was cut off, thought better of it, and took its seat again at another edge. The leader then failed. The first edge reached the next
leader first, and sent it all that it had not seen saved, so the player lost its seat for good. A `Finish`, an outcome, a request to pause or old inputs could come back in the same way.
No input could be doubled, since the room saves each seat's last number.

## Cause

An epoch orders a seat's connections, but only the leader's memory held the highest. To a new leader any epoch was the highest until it had met a higher one.

## Fix

The room saves each seat's highest epoch, in the record that a `Welcome` already waits for. A new connection's epoch is always above it.

## Test

`a_displaced_connection_has_no_say_at_the_next_leader`.

## Cost

A few bytes in the log for each connection of a player. The layouts of records and checkpoints change.
