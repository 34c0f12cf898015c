# Over TLS, a slow edge was taken for a dead one

**State:** fixed. **Found by:** an independent review (the bursts).

## How it showed

In an overloaded `burst-tls`, 37,000 to 46,000 standbys were promoted where 20,000 clients had lost their edge. In the simulator, 100 clients lost
theirs at twice the edges' capacity, and there were 207, 392 and 536 moves.

## Cause

A UDP packet can say that its edge is congested, and the client then waits 600 ms longer. A stream has no such flag, so an edge that took 450 ms
to get round its clients lost them all. Each move costs a `Hello` and a new standby's handshake, at edges that are as busy.
For the same reason, each turn that was 140 ms late made its player ask the standby for it too, which added to the overload.

## Fix

Both SDKs infer it. For 10 s after an edge has used all but 100 ms of its announced silence, they wait 600 ms longer, but never past the time at
which a new attempt can still keep P8 (failover within 2 s).

At first every client waited so. A review showed that one stall before a death then made a cold crowd miss P8, so now only a player waits
that has a standby, or has fled to one in the last 10 s. Three such runs, in which all have their standbys, have 99 to 114 moves.
Players without one, and spectators, still leave a slow edge as they did.
After four late turns in a row they also wait 600 ms longer before they ask the standby, which took those runs from 1,029 to 1,518 fetches to 371 to 540.

An edge that goes from punctual to silent in one step still loses its clients once, since that is just how a death looks.

## Test

`a_cold_crowd_is_no_later_because_its_edge_stalled_before_it_died`,
`the_clients_of_slow_edges_do_not_take_them_for_dead`, `an_edge_that_has_just_been_slow_is_given_longer_before_the_standby_takes_the_seat`,
`an_edge_that_is_overloaded_is_given_longer_before_the_standby_is_asked`, and their twins in `web/test/standby.test.ts`.

## Cost

A player whose edge dies within 10 s of its flight from another, and before it has a new standby, may be 600 ms later.
For 10 s after four late turns in a row, a standby hides no stall of the player's own path.
