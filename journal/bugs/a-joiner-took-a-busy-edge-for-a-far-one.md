# A joiner took a busy edge for a far one

**State:** fixed. **Found by:** the simulator's seed 8051187 of `--overload`.

## How it showed

A joiner waits over 10 s without trying another edge. Its edge takes about 3 s over the handshake and then says nothing, as in a twofold overload.

## Cause

The SDK takes that time for a round trip, and waits as so long a path would need.

## Fix

No attempt runs alone for more than 6 s after its last step. We had feared that a second `Hello` would displace the first on a path that really is so long. But the second
attempt needs at least a round trip before it can say `Hello`, and the first has at most two left. On the longest path that the SDK allows for, 4 s, the first is welcomed 2 s after the second is dialled.

## Test

`a_joiner_tries_another_edge_within_ten_seconds_of_a_slow_handshake`.
