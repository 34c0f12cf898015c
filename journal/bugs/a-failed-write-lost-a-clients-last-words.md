# A failed write to a client lost the client's last words

**State:** fixed. **Found by:** an independent tester.

## How it showed

A player read nothing for 4 s of a busy match, sent `Leave` and closed its socket. No `Left` came, in 6 runs of 6. With no backlog, about one goodbye in 150 was lost.

## Cause

Closing a socket that has unread bytes resets the connection. The edge's next write failed, and it closed the socket though the client's last messages were still in it.

## Fix

A write that fails now only stops the writing, on every transport. The connection is closed by the read that finds nothing more.

## Test

`the_last_words_of_a_player_whose_socket_is_full_are_heard`, over TCP, TLS and both kinds of WebSocket.

## Cost

None. A client's own system may still discard what it had not sent when it closed, so a client should [stay](../../docs/protocol.md) until it sees `Left`.
