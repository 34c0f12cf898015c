# A browser with WebTransport did not notice that its WebSocket was dead

**State:** fixed. **Found by:** an independent test of the transports.

## How it showed

TCP to one player's edge was dropped in silence. Its turns went on arriving as copies, while the edge heard nothing for 16 s.
Both games gave an outcome, and the result had only one.

## Cause

A copy counted as a sign of life. But not every write is copied, and only the WebSocket can fill the gap that such a write leaves in the edge's stream.

## Fix

Once only copies have come for 300 ms, a player sends a `Ping`, which the edge reads only if it has every earlier byte. With no `Pong` within 700 ms and three
round trips, or 3 s at a congested edge, the player moves, as a UDP client does from an edge that acknowledges nothing.

The first idea was to leave any edge whose WebSocket lags its copies by a second. That would give up connections that work: copies alone
carry a match through a stall of TCP, which is their purpose, and `web/test/webtransport.test.ts` holds the SDK to it.

It costs up to three pings a second while a WebSocket stalls, and none otherwise.

## Test

`an_outcome_that_a_dead_websocket_has_swallowed_goes_to_another_edge`, and
`a_player_stays_while_copies_carry_its_match_both_ways_and_asks_nothing_of_a_sound_edge`.
