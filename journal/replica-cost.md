# Cutting what replication costs, and a target that was missed

**The problem.** The replica and log threads of three hosts took 22 to 28 µs a match-turn, at 1,250 matches of five. A
prototype with no elections paid about 2.5, and the aim was 5. **They now take 11 to 14.** Command p99 was also 13 to
24 ms over the period, against a floor of 2.

## Where the time went

A profile of d10dfc9b gave the replica thread 17.8 µs and the log thread 3.8. A quarter of the former was the kernel's, and no
function of ours had 3%. Each host's replica thread woke 480 times a second, and found its code and its rooms cold each time.

## Each change

Figures are µs a match-turn behind a veth pair, over UDP, without link-time optimisation. Each is one run, on eight cores of a machine
whose other cores were compiling. Pairs ran one after the other. The edge's cost, which these changes hardly touch, shows how the machine varied.

| Change | Replica | Log | Edge | Replica's wake-ups a second | p99, ms |
|---|---|---|---|---|---|
| Before | 20.8 | 3.9 | 51.6 | 457 | 116.4 |
| **1.** An edge reaches its own host through memory, and reads inputs just before a close | 20.0 | 4.3 | 49.2 | 393 | 109.2 |
| | | | | | |
| With 1 | 18.2 | 3.6 | 45.8 | 334 | 110.0 |
| **2.** A leader's own sync rides on its host's next (removed) | 20.0 | 3.6 | 49.9 | 374 | 111.6 |
| | | | | | |
| **3.** Inputs wait in one buffer a group, and rooms are prefetched; with 1 and 2, profiled, no pair | 20.9 | 5.8 | 56.3 | 368 | 113.6 |
| | | | | | |
| Before | 23.5 | 4.6 | 57.1 | 444 | 124.0 |
| 1 and 3 to 7, profiled | 17.4 | 5.1 | 56.1 | 255 | 117.2 |

These were measured only together:

4. **Cohorts stay on a busy host,** and hold 2,500 seats with a raw sender. Above 1,600 rooms a host used to close every group
   alone, at three syncs each, just when it could least afford them.
5. **Followers apply up to 0.8 s of turns at once.** They catch up when their leader misses a heartbeat, which is 50 ms before an election.
   An earlier try saved about 0.5 µs ([cohorts](cohorts.md)).
6. **A host's frames stand for its edges' heartbeats.** The edges send their own again within 30 ms if the host stalls, and as soon as it
   misses a peer. A dead machine is noticed as before. An edge thread that hangs alone is reported by its own host, up to 25 ms later than before.
7. **A host leaves its edges' inputs unread** until a close is near, or for 20 ms.

## Where it stands

A quiet 32-core machine, four measurements at a time on separate cores, three runs, with the edge's own redesign. In another sitting there,
the replica thread went from d10dfc9b's 19.9 µs to 13.8.

| `scripts/wire … --ramp-s 6 --seconds 7` | Replica | Log | p99 over the period, ms; the aim is 10 |
|---|---|---|---|
| `udp` | 10.3, 10.6, 9.8 | 3.2, 3.3, 3.0 | 15.2, 16.4, 13.2 |
| `udp`, cohorts of 1,000 seats | 13.4, 12.0, 11.7 | 5.2, 4.6, 4.5 | 12.0, 12.4, 14.8 |
| `udp --raw` | 10.0, 9.9, 9.2 | 1.9, 2.0, 1.9 | 11.6, 10.4, 11.6 |
| The same with huge pages, which take 161 KB a match against 133 | 9.9, 8.3, 7.1 | 1.8, 1.8, 1.5 | 11.2, 10.4, 8.4 |
| `udp --matches 420 --turn-hz 30` | 11.4, 10.9, 10.0 | 4.4, 4.4, 4.1 | 11.0, 11.7, 10.2 |
| The same with cohorts of 1,000 and `--sync-batch-us 0` | 11.0, 10.3, 8.8 | 4.4, 4.1, 3.7 | 10.4, 10.8, 8.4 |
| `udp --matches 210 --turn-hz 60` | 14.5, 13.5, 11.2 | 8.0, 8.7, 6.4 | 8.7, 11.0, 8.2 |
| `tls` | 13.3, 11.0, 11.9 | 4.2, 3.4, 3.8 | 33.6, 21.2, 34.8 |

These had cohorts of 1,500 seats, or 2,500 with `--raw`. Three groups together broke the bound of 130 ms over TLS, so the default is back at
1,400, and is raised only on a host with a raw sender and no other listener. That was not measured again; on sockets it makes the cohorts of the second row.

## What failed

**Setting memory aside for a room's next block** had no gain that we could show, and memory over UDP rose from 141 to 157 KB a match in the
sitting that had it. It was removed on that suspicion.

**Putting off the leader's sync** should have saved one sync in three. The log thread woke 312 times a second against 330. We guess that the
followers often missed their 3 ms on that disk. In the simulator a drain on slow disks then missed its bound, and the oracle, which seems to date
a close by its first write, found turns early. We had merged it without running the simulator.

**Prefetching** showed no gain by itself. The time moved into the prefetches, so the limit may be page walks and not cache lines.

## Rejected by reasoning

| Idea | Why not |
|---|---|
| Hosts share their phases, so that one sync serves three leaders | It needs a wait before each sync, and schedules may move only later. |
| Heartbeats that wake nobody, by `SO_RCVLOWAT` | They would be dated up to 25 ms late, and so would every failover. |
| `O_DIRECT` | The receipt behind each frame would cost a second write to the device. |
| The replica thread submits its own writes | That can block, on a failing disk for long. |

## The distance that is left

| Part | µs, from the last profile | Floor | What might close the gap |
|---|---|---|---|
| Our code and `memcpy` on the replica thread | 13.5 | 0.3 | A room is kilobytes on a dozen pages. Histories could point into the log's entries, which hold the same bytes |
| The kernel on that thread | 3.5 | 0.7 | Fewer cohorts, which cost latency |
| The log thread | 4 to 5 | 0.4 | The same: 60 syncs a second at over 200 µs each |

Compressing segments and the API's timers add 2 to 3 µs more, and were not touched.
