# A joiner took a busy edge for a far one

**State:** open, as `join-waits-at-a-slow-edge`. **Found by:** the simulator's seed 8051187 of `--overload`.

## How it showed

A joiner waits over 10 s without trying another edge. Its edge takes about 3 s over the handshake and then says nothing, as in a twofold overload.

## Cause

The SDK takes that time for a round trip, and waits as so long a path would need.

## Fix

None has been tried. A player on a path that really is so long must not race a second `Hello`, which would displace its first. A spectator could, at the cost of more handshakes in an overload.

## Test

`a_joiner_tries_another_edge_within_ten_seconds_of_a_slow_handshake`, which is expected to fail. It first passes without the trigger.
