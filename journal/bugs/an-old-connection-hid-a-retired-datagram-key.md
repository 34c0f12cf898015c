# After the datagram key was retired, games lost their standbys and each failover took over 2 s

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

Games with the old `trust.pem` played on over UDP, but never replaced a standby. A planned stop of their edge then cost 2.0 to 3.1 s, against 0.17 s.

## Cause

The SDK judged UDP by the last bytes of any connection. The old one kept working, so no new dial tried TLS, and an edge does not answer a key that it lacks.

## Fix

If a dial gets no answer while an older connection is heard, later dials try TLS as well after 300 ms, until a UDP handshake succeeds. That also covers a firewall
that begins to block new flows, which a refusal from the edge would not, and it changes no packet.

A dead edge gives the same sign. The next dial to a sound edge is answered within the 300 ms, so it costs a TLS handshake only at a slow one. A client whose
edge is congested forgets the doubt, so that an overload gets no more handshakes. A game that has made no dial since the key went, and has no standby,
still takes 2.3 s to leave an edge that goes silent.

## Test

`a_move_tries_tls_once_a_dial_over_udp_has_had_no_answer_while_the_old_connection_worked`, and `a_standby_tries_tls_after_such_a_dial_unless_the_cell_is_congested`.
