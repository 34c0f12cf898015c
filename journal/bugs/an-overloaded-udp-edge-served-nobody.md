# An overloaded UDP edge served nobody

**State:** fixed, but for players who lose their connections all the same. **Found by:** an independent test of overload (L1).

## How it showed

Three hosts with 2,800 players were left about half of their processor time for 40 s. Players got under one turn a second, the longest gap was 50 s, and 1,017 were dropped as quitters.

## Cause

- Reading the socket was not scheduled. A pass read 4,096 packets, which took a starved thread half a second, and then gave its tasks one slice of 6 ms.
- Players who heard nothing called other edges. Each call cost a slot and a place in the gate, and the queue was so long that every handshake went to a caller that had given up.
- Pings were dated at the start of a pass, so a long pass made every host seem silent. The edge then closed its standbys and sent its players away, and all of those called too.

## Fix

- After a poll of 60 ms or more, turns get as long again, and each client's acknowledgement shares a packet with them.
- A thread that is short of time lets only as many first packets wait as it answers in 250 ms (`overload/door.rs`). If far more come, a socket filter drops most of those that have no cookie, and the listeners' backlogs shrink to 8.
- A finished handshake's `Hello` is read ahead of other callers.
- A thread that has been short of time for 3 s keeps its players. It sends one away only after 20 s without an answer from a host. A player that hangs up or falls silent is reported as soon as before, so a flood hides no quitter.
- The SDK backs its `Init` off after 600 ms, and makes one attempt at a time once a congested edge has been silent for 2 s.

[overload-at-the-door.md](../overload-at-the-door.md) has the measurements.

**It costs** no format. An edge that is overloaded and cut off at once keeps its players for up to 20 s, where it took 1.4 s, and a player of a lone overloaded edge moves only when it hears nothing.
A new caller may wait longer at a thread that is short of time.

**Still open:** a room counts the absence of a player whose edge has died, also while the other edges are too full to let it in. One run over TLS with 38% of the time dropped players too.

## Test

`overload.rs` among the edge's stories, `only_first_packets_with_no_cookie_are_thinned_out_and_only_until_that_ends`, `an_unanswered_client_asks_ever_more_rarely` and `a_client_whose_edge_was_congested_backs_off_once_its_failover_is_late`.

## A fault of the fix

An independent test cut an overloaded gateway off from its hosts. It kept its players for 20 s, so with a `drop_after_s` of 10 they were dropped beside idle edges.
The wait is now at most two thirds of that setting. `an_overloaded_edge_that_is_cut_off_lets_a_player_go_before_its_seat_is_dropped` shows it.
