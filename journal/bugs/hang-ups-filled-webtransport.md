# One address with no ticket locked everybody out of WebTransport

**State:** fixed. **Found by:** an independent test of the transports.

## How it showed

One address began 5,000 handshakes in 12 s, and hung up on each. The node grew by 170 MiB, and answered no other caller for most of a minute.

## Cause

A closed QUIC connection drains for three probe timeouts, which its caller can make 52 s. It counted against the thread's 5,000
connections meanwhile, but its address got its place back at once.

## Fix

A handshake that opens no session keeps its address's place until its connection has drained. `quinn` has no event for that, so the place
is held by the connection's own settings, and is dropped with them. Counting only sessions would have left the draining connections' memory unbounded.

## Test

`a_caller_that_hangs_up_keeps_its_place_until_its_connection_has_drained`.
