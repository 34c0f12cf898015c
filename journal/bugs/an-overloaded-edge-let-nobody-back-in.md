# An overloaded edge lost its players, and let nobody back in

**State:** fixed. **Found by:** repeating one bad run over TLS from [the work on the door](../overload-at-the-door.md), with less time still.

## How it showed

Three hosts had 40% of the time that they had used. Within 8 s, three quarters of their players had no connection, and in the next 55 s about 100 were welcomed.
Players who kept a connection waited up to 20 s for a turn.

## Cause

[Several causes](../bending-under-overload.md) fed each other. Every client took its slow edge for dead, and moved. Its `Hello` was read after it had given up, and took the seat from the connection that worked.
Callers and players who had fallen behind got under 1% of the thread, and every caller in the TCP backlog had given up by the time that it was accepted.

## Fix

That entry lists the changes. All but two act only on a thread that is overloaded.

## Test

In `crates/core/edge/tests/edge/overload.rs`, every test from `an_overloaded_thread_takes_few_sockets_at_a_time_and_a_failovers_burst_takes_all` on.
In the SDK, `a_congested_edge_may_be_silent_for_twice_as_long_as_it_has_lately_been` and `no_standby_is_dialled_while_the_edge_is_congested_and_slow`.

## Cost

If an edge dies while it is overloaded, its players may wait up to 6 s before they move, and their standbys bring no turns if those edges are overloaded too.
A flood from many addresses can take a third of an overloaded thread. No format changes.
