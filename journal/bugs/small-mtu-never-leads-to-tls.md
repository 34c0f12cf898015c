# On a path with a small MTU, a client never joined and never tried TLS

**State:** fixed. **Found by:** an independent review (D4).

## How it showed

With an MTU of 1,100, a spectator had no turn after 62 connections, and a player had a gap of 5 s at the first large turn.

## Cause

Both ends retransmitted at full size for ever. The small `Welcome` got through, which the client took as proof that UDP works.

## Fix

A probe has a size that is known to pass. After three losses that their size may explain, an end sends only packets of 548 bytes for 10 s.
The server does so by itself, which cures games that have shipped. If even those do not pass, the client
[counts its connections' stalls](one-way-udp-keeps-its-edge.md) and turns to TLS. With an MTU of 400, that cost a live player one gap of 5.5 s.

## Test

`bulk_data_crosses_a_path_that_drops_large_packets_and_they_are_used_again_once_it_heals`,
`large_turns_keep_coming_when_their_path_begins_to_drop_large_packets`, `a_client_whose_udp_connections_stall_after_their_welcome_turns_to_tls`.

## Cost

A lone large packet that is lost may take one more round trip to repair. An outage of over a second in a download may make its packets small
for 10 s. A UDP connection takes 24 bytes more at each end.
