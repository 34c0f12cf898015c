# Cutting what replication costs, and a target that was missed

**The problem.** The replica and log threads of three hosts took 22 to 28 µs a match-turn, at 1,250 matches of five. A
prototype with no elections paid about 2.5, and the aim was 5. **We got nowhere near it.** Command p99 was also 13 to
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

4. **Cohorts stay on a busy host,** and hold 1,500 seats, or 2,500 with a raw sender. Above 1,600 rooms a host used to close every group
   alone, at three syncs each, just when it could least afford them.
5. **Followers apply up to 0.8 s of turns at once.** They catch up when their leader misses a heartbeat, which is 50 ms before an election.
   An earlier try saved about 0.5 µs ([cohorts](cohorts.md)).
6. **A host's frames stand for its edges' heartbeats.** The edges send their own again within 30 ms if the host stalls, and as soon as it
   misses a peer. A dead machine is noticed as before. An edge thread that hangs alone is reported by its own host, up to 25 ms later than before.
7. **A host leaves its edges' inputs unread** until a close is near, or for 20 ms.

## What failed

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
