# Over TLS, a slow edge was taken for a dead one

**State:** fixed. **Found by:** an independent review (the bursts).

## How it showed

In an overloaded `burst-tls`, 37,000 to 46,000 standbys were promoted where 20,000 clients had lost their edge. In the simulator, 100 clients lost
theirs at twice the edges' capacity, and there were 207, 392 and 536 moves.

## Cause

A UDP packet can say that its edge is congested, and the client then waits 600 ms longer. A stream had no such flag, so an edge that took 450 ms
to get round its clients lost them all. Each move costs a `Hello` and a new standby's handshake, at edges that are as busy.
For the same reason, each turn that was 140 ms late made its player ask the standby for it too, which added to the overload.

## Fix

Both SDKs infer it. For 10 s after an edge has used all but 100 ms of its announced silence, they wait 600 ms longer, but never past the time at
which a new attempt can still keep P8 (failover within 2 s).

At first every client waited so. A review showed that one stall before a death then made a cold crowd miss P8, so now only a player waits
that has a standby, or has fled to one in the last 10 s. At 2.5 times capacity, and with all standbys open, three runs have 114 to 196 moves, and 460 to 619 without that wait.
After four late turns in a row they also wait 600 ms longer before they ask the standby, which took those runs from 1,029 to 1,518 fetches to 371 to 540.

Players with no standby, and spectators, cannot afford to guess, so the edge tells them. It sends [`Advice`](../../docs/protocol.md#advice) that it is congested once its thread has
not caught up for 500 ms, which is when it flags its UDP packets. A short stall does not count. With no standbys, 109 and 122 clients lost their edge in two runs. At twice the
capacity there are now 117 and 130 moves. At 2.5 times there are 350 and 301, against 606 and 518 before, and 419 and 590 over UDP. A client still leaves an
edge that is silent for over a second, as it must to keep P8.

An edge that goes from punctual to silent in one step still loses its clients once, since that is just how a death looks.

## Test

`a_cold_crowd_is_no_later_because_its_edge_stalled_before_it_died`,
`players_with_standbys_do_not_take_slow_edges_for_dead`, `an_edge_that_has_just_been_slow_is_given_longer_before_the_standby_takes_the_seat`,
`an_edge_that_is_overloaded_is_given_longer_before_the_standby_is_asked`, and their twins in `web/test/standby.test.ts`.
`the_clients_of_slow_edges_do_not_take_them_for_dead`, `spectators_and_players_with_no_standbys_do_not_take_slow_edges_for_dead`,
`an_edge_that_advises_that_it_is_congested_is_given_longer_until_it_takes_that_back` and its twin in `client.test.ts`.

## Cost

A player whose edge dies within 10 s of its flight from another, and before it has a new standby, may be 600 ms later.
So may any client whose edge dies within 2 s of being congested, as was already so over UDP.
For 10 s after four late turns in a row, a standby hides no stall of the player's own path.
