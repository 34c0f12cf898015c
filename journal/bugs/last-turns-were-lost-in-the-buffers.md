# A client that was behind lost its match's last turns, and got `NoSuchMatch`

**State:** fixed. **Found by:** independent tests of the edge and of the SDKs.

## How it showed

Spectators over UDP played matches of 380 to 500 KB that had just ended, and failed a minute or more later. So did a Rust player over WebSocket that was 5,500 turns behind.

## Cause

The last turns and the `Bye` fitted in the transport's buffers, so the socket was never full for 5 s, and the leader heard of no slow reader. The edge closed the connection 15 s later,
with turns still in those buffers. The Rust SDK threw away what it had not read of a socket that had failed, and did not dial while its queue was full.

For the same reasons a live player that was far behind could be dropped: after the edge had hung up on its full socket, or had been restarted.

## Fix

A client hangs up once it has read the last turn. So one that has not done so after 5 s is a slow reader, whichever buffer holds its turns, a proxy's too.
The edge no longer hangs up on a player for a full socket, as long as it is heard.

The Rust SDK reads a connection that has ended to its end. With no connection it dials, and reads as far as a `Welcome`, even with a full queue.

## Test

`the_leader_is_told_of_a_client_that_has_not_read_the_end_of_its_match`, `a_player_whose_socket_is_full_keeps_its_seat_for_as_long_as_it_is_heard`, `a_slow_game_that_loses_its_edge_takes_its_seat_at_another`,
`a_slow_game_loses_no_turn_that_came_before_a_hang_up` and `a_slow_game_notices_that_its_edge_has_hung_up`.

## Cost

A match also stays on its replicas for up to an hour if a client's network dies just before its end. A player that pings and never reads keeps its seat, as one that reads and never plays always has.
