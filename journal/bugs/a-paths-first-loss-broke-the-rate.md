# A path's first loss could hold turns up for 300 ms, and jitter choked a large match

**State:** fixed, but for the paths in the last four rows. **Found by:** runs of `scripts/wire` at 1% loss, which broke P10 (keeps the rate), once with a wait of 400 ms.

## Causes

We traced them on the transport's simulated path, by computing P10's own measure for each session. Until then its tests had judged only the p99 and the share of smooth minutes.

1. **A small match.** A path that has lost nothing yet has each turn repeated only in the next one's packet. If its first loss takes both, the server learns of it from the third. That is two periods and a round trip, which makes the wait of 400 ms. At 1% loss it befalls one session in a hundred.
2. **A large match.** Jitter made packets pass for lost, and passed for a queue, which stopped the duplicates. Each loss cut the congestion window, down to four packets, while 160 seats at 30 turns a second keep six in flight. The turns then queued at their own server.
3. **A new connection.** A lost packet in the handshake made the round trip seem several times as long, and it took many samples to forget that. A loss in the first seconds waited for up to 0.9 s.

## Fixes

1. A client acknowledges at once when a turn is 40 ms overdue. From that acknowledgement's `delay`, the server sees that its packet was due, and retransmits it. Nothing changes on the wire.
2. A loss leaves the window twice what the turns keep in flight, unless the path shows a queue. The tests for a loss and for a queue allow for more of the measured jitter.
3. The first sample replaces the handshake's time, if it is shorter.

These are simulated, on a path of 80 ms, with one run of each seed. A small session lasts 100 s, and a large one 60 s. A stall is a gap of 150 ms over the period. Each cell has the figure before the fixes, and then after.

| Match | Loss | Jitter, ms | Sessions | Broke P10 | Stalls | Worst lag, ms | Bytes a turn |
|---|---|---|---|---|---|---|---|
| Small | None | 20 | 1,500 | 0, 0 | 0, 0 | 4, 4 | 64.23, 64.23 |
| Small | 0.1% | 20 | 1,500 | 1, 0 | 490, 1 | 280, 187 | 76.8, 76.5 |
| Small | 1% | 20 | 1,500 | 20, 0 | 53, 2 | 393, 246 | 127.7, 127.6 |
| Large | None | 20 | 160 | 0, 0 | 0, 0 | 8, 8 | 1,670.7, 1,670.7 |
| Large | None | 100 | 160 | 1, 0 | 0, 0 | 521, 94 | 1,745, 1,719 |
| Large | 1% | 20 | 160 | 0, 0 | 0, 0 | 127, 127 | 3,135, 3,135 |
| Large | 1% | 60 | 160 | 0, 0 | 4, **12** | 181, 163 | 3,163, 3,140 |
| Large | 1% | 100 | 160 | 109, 1 | 1,021, 165 | 1,153, 273 | 2,504, **3,094** |
| Large | 5% | 20 | 160 | 0, 0 | 3, 4 | 226, 226 | 3,140, 3,139 |
| Small | 5% | 20 | 1,500 | 34, 12 | 41, 32 | 389, 294 | 155.0, 155.2 |
| Large | 1% | 150 | 160 | 160, 39 | 2,407, 320 | 5,501, 408 | 1,743, **3,124** |
| Small | 1%, in outages of 30 ms | 20 | 500 | 133, 63 | 167, 93 | 480, 489 | 142.7, 143.1 |
| Large | The same | 20 | 160 | 24, **26** | 413, 383 | 447, 394 | 3,120, 3,124 |

The bytes that were added on shuffling paths are the duplicates that any lossy path gets. An outage of 30 ms on average sometimes lasts 200, and no repair can hide that.

## What failed

- **Judging by when an acknowledgement arrives** would have every connection retransmit after a stall of the server's own thread. We did not build it. The client's own `delay` is not affected by that.
- **Our first version** dated the client's newest packet by a retransmission whose original had arrived after all. In large matches it then retransmitted for nothing, and the p99 at 60 ms of jitter rose from 87 ms to 368 or more.
- **Our second** retransmitted for every acknowledgement during a one-way outage, and the test that an outage is not congestion failed. It now does so once, until something arrives.
- **The window's floor alone** took the large match at 100 ms of jitter from 109 broken sessions to none, but a clean path with that jitter from 1,745 bytes a turn to 1,912, in needless retransmissions. The wider test for a loss brought that to 1,718.
- **Keeping that floor even beside a queue** left 1 broken session at 150 ms of jitter, where there were 36. We did not take it, since the window must yield on a path that is really full.
- **Repeating two turns on a new path** would cure the first cause for old clients too, but adds bytes to every clean one.

## Tests

`a_small_match_keeps_its_rate_though_a_paths_first_loss_takes_two_turns`, `the_first_loss_on_a_path_that_had_proved_clean_is_no_stall`, `a_large_match_keeps_its_rate_on_a_path_that_shuffles_its_turns`
and `a_lost_packet_of_the_handshake_does_not_delay_later_repairs`. `a_server_whose_turns_are_often_late_is_seldom_told_so` bounds the cost.

## Cost

When a server's turn is late, each of its clients on a path of 10 ms or more sends one packet, at most once in 10 s unless its path is lossy. A client of 0.4 reports no overdue turn, though its inputs may show one. None of this has been measured on real processes.
