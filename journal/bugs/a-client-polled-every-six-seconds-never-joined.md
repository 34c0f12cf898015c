# A client that was polled every 6 s never joined

**State:** not a bug. **Found by:** an independent test of the SDKs.

## How it showed

A C client that was polled every 6 s did not join over TLS, UDP or WebSocket. Polled every 0.5, 1, 2, 3 or 4 s, it joined over each of them.

## Cause

A native client has no thread, and its documents say to poll it on every frame. On those transports it can send `Hello` only in the poll after the handshake's
answer, and an edge waits 5 s for that.

## Fix

None. The client would have to block or start a thread, or edges would have to hold connections without a ticket for longer. The guide gives the limit.
