# A crowd with no standbys multiplied its own handshakes

**State:** fixed. **Found by:** an independent review (B2).

## How it showed

After a host died, full-size runs over TLS had 4,100 extra dials and 560 displacements, and gaps of 2.1 to 3.4 s.

## Cause

A client dialled another edge after 250 ms. In a burst every edge is slow, so it joined every queue, and the loser's `Hello` took its seat.
The TypeScript SDK also closed a standby that had not answered its `Hello` in 900 ms.

## Fix

Both SDKs and the protocol race only once a turn is 1.4 s late, or sooner on a long path, so that P8 (failover within 2 s) still holds if the
next edge is dead too. An edge that has answered, over any transport, is left alone for another second. Once a turn is 2 s late, an attempt that connects gets 2 s.

A client that did race could be sent `Welcome` and `Displaced` in one write. It closed the attempt that had the seat, and began a third handshake.
An edge now takes back a `Welcome` that has not left when its connection is displaced.

## Test

`a_cold_crowd_does_not_multiply_its_own_handshakes`, `a_cold_crowd_is_in_time_though_its_next_edge_is_dead_or_frozen`,
`a_player_that_is_displaced_before_its_welcome_has_left_is_sent_only_the_bye`,
`frozen_edges_are_raced_only_at_the_last_moment` and the tests after it, and their twins in `client.test.ts`.

## Cost

If the next edge is dead or frozen too, a failover takes about 1.5 s and not 0.8. Each further such edge in a row adds 250 ms, unless the client has been [told of it](many-dead-edges-make-a-failover-late.md). Clients that were written to the old rule still work, and still race early.
