# A port that had had callers waiting for 5 s let nobody in

**State:** fixed. **Found by:** an independent review (D1, B1).

## How it showed

Of 2,400 TLS clients 80 ms away, 847 had joined after 6 s, and the same 847 after 75 s. One address with no ticket could cause the same.
`health` passed throughout. Loopback hid it, because its round trip is zero, and so did the simulator, which had no accept queue.

## Cause

The edge dated every new connection with the time at which its listener's backlog had last been empty, and counted its 5 s to show a ticket
from then. Those who were cut off dialled again, so the backlog never emptied. A thread also accepted only 64 callers and then slept, so
9,000 connections a second filled the backlog of a thread that had time to spare.

## Fix

- Each connection is dated by the time that the kernel says it has waited.
- The core turns away one that has waited over 2 s, without a handshake. Otherwise a long queue spends every handshake on a client that is about to give up.
- A full batch asks for the next at once, and the scheduler shares the time.
- The simulator has an accept queue. With it and without the last point, `a_flood_of_handshakes_delays_no_turn_and_no_join` failed, with a join of 6.8 s.

## Test

`a_distant_player_gets_in_though_callers_have_been_coming_for_six_seconds`, `each_caller_in_a_backlog_has_its_own_time_of_arrival` and
`spectators_get_in_through_a_backlog_that_is_never_empty`.

## Cost

A caller that has waited 2 s must dial again, even at an edge that was only frozen. A flood can take more of a thread's spare time than before.
Players' inputs and turns still come first, but spectators catch up more slowly while accepting fills the thread. The simulator charges nothing
for an accept. When a review charged 25 µs, in a flood of 20,000 calls a second at a busy edge, the slowest join took 1.3 s, and at 50 µs 11.5 s.
