# Players were dropped while every edge was full

**State:** fixed. **Found by:** the author of [the door](../overload-at-the-door.md), and listed as a known issue.

## How it showed

A player lost its edge, or was sent away by it, and no other edge had time to let it in. After `drop_after_s` it was `Dropped`, and so a quitter.
Over TLS, three hosts that were left with 40% of their time for a minute dropped 1,684 of 2,310 players (one run, on a busy machine).

## Cause

A room counted every absence alike. Why the players lost their connections, and stayed out, is [a bug of its own](an-overloaded-edge-let-nobody-back-in.md).

## Fix

Twice a second the leader sets an absence back to 3 s, if all of these hold:

- A server began it. That is the timeline's own verdict: the edge was lost, fell silent, lacked a turn or sent players away. A connection that ends within 20 s of its start, while the edges are full, counts too, since its client has probably given up waiting for the `Welcome`.
- Half of the nodes that have had players, or more, have reported a full edge thread in the last 5 s.
- The absence began under two minutes ago. A new leader reads that from the timeline.

A player who quits a working connection is dropped on time, however full the edges are.

The first version paused the absence, in place of setting it back. Each change of leader then counted up to a second, and it needed state that this version does not.

## Test

All of `crates/core/host/tests/stories/full_edges.rs`. The simulator's overloads now fail if any seat is dropped.

## Cost

A player who quits just as its edge has trouble, in a full cell, is dropped up to two minutes late. It could always stay longer than that by keeping its connection open.
Each excused seat adds a note of about 6 bytes to the log, twice a second. No format changes.

It does not help in format 3, whose edges do not report how busy they are, or if `drop_after_s` is under 4. Nor does it help a player whose own line broke, or one who has yet to join a lobby: nothing tells those from a quitter.
