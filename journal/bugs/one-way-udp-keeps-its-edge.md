# A UDP client kept an edge that no longer heard it

**State:** fixed. **Found by:** an independent review (D5).

## How it showed

With UDP blocked towards the server, an input took 8 s. With only large packets blocked, one took 16 to 30 s.

## Cause

The client timed only silence, and never gave up on bytes that stayed unacknowledged while it heard the other end.

## Fix

Large packets are [made small](small-mtu-never-leads-to-tls.md). Bytes that wait for 1 s and three round trips, while the edge is heard, count as
silence does: the client moves, and keeps the old connection meanwhile, so a false alarm costs no turn. Its dials race TLS, which wins if UDP is blocked.

UDP may get through a handshake and little more, and so win every race. After two stalls within 10 s, the client uses TLS alone, unless that fails too.
A connection that goes silent before it has brought a turn is such a stall as well.

## Test

`a_player_whose_udp_is_not_heard_dials_tls_and_loses_no_turn_meanwhile`, `a_dead_edge_is_not_taken_for_one_that_does_not_hear`,
`a_player_that_is_not_heard_tries_its_standby_and_soon_a_new_connection`, `inputs_that_waited_out_an_outage_get_time_to_be_acknowledged`.

## Cost

A client whose own link holds packets for over a second moves to another edge needlessly, and may end up on TLS. So does one on a very lossy path: an independent
review's model had no false alarm up to 5% loss, 3 to 9 an hour at 20%, and 28 to 45 at 30%. From 20% on, up to three an hour sent the client to TLS,
which suits such a path least, and it stays there while that connection lives. `Session` has one more
optional call, `set_unheard_from`, for an owner with a datagram transport of its own.
