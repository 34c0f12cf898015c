# What a burst costs, and doing less in it

**The problem.** When the host with 20,000 clients died, 0.4's bystanders had a p99 of 295 to 427 ms in their worst second over UDP, and 351 to 482 over TLS. The aim is 130.

**The result.** **Both rows still miss their bounds.** TLS is better in every run. Over UDP [the final runs](#the-final-runs) show no gain beyond 0.4's own range, and joins are slower.

**The cause** is no single slow step. For a second and a half the dead host's players cost two or three times what they did, on cores that had a fifth to spare. The bots run out first, and then single edge threads.
So each change here removes work from that time. [The hosts' long steps](takeover.md) and [the cost of a turn](cost-of-a-turn.md) have their own entries.

## How it was measured

[The probes and switches](burst-costs.patch) apply to 579aa636, and began as those of an independent review of 0.4's speed. They follow one match in eight through every stage.
Each of A, B and C is one sitting on a machine with 32 virtual cores of an AMD EPYC that ran nothing else. **Figures of two sittings cannot be compared:** calm play took 15% more time on A than on C, with builds that differ by about 4%.
Most runs are a *series*, with the burst's full load and a fault of 12 s each minute, between which the switches change. Each line is one fault. Times are in milliseconds.
*Servers alone* runs from a bot's send until its turn is ready to read. Every build had the mended imitated disk, which saves the rig 0.7 cores and is no gain of the product's.

## Where the time goes

The first fault of a series, before on A (1fcca540) and after on C (579aa636). Cells are bystanders' median and p99, and brackets hold the mean of the slowest 1%. The limit counts no queue anywhere, and one sync.

| Phase | Limit | UDP before: calm | First second | UDP after: calm | First second | TLS before: calm | First second | TLS after: calm | First second |
|---|---|---|---|---|---|---|---|---|---|
| Bot sends late | 0 | 1, 4 | 7, 89 (56) | 1, 3 | 2, 17 (3) | 2, 28 | 3, 64 (17) | 2, 35 | 4, 28 (10) |
| Until the edge reads | 0 | 2, 8 | 3, 15 (4) | 2, 5 | 2, 9 (3) | 4, 20 | 5, 51 (17) | 4, 15 | 4, 19 (9) |
| Until the close | 50, 99 | 51, 100 | 58, 116 (94) | 50, 100 | 52, 101 (81) | 52, 101 | 60, 116 (79) | 51, 100 | 53, 103 (71) |
| Commit | 1 | 3, 8 | 25, 117 (42) | 2, 5 | 5, 16 (6) | 6, 19 | 31, 98 (37) | 4, 11 | 9, 25 (10) |
| To the edge | 0 | 2, 8 | 7, 23 (13) | 1, 5 | 3, 11 (5) | 4, 15 | 8, 26 (10) | 3, 12 | 4, 13 (6) |
| Held for a pair | 0 | 0, 0 | 0, 151 (59) | 0, 0 | 0, 0 (33) | 0, 141 | 0, 293 (193) | 0, 0 | 0, 108 (54) |
| Edge's queue | 0 | 1, 12 | 10, 172 (61) | 1, 3 | 2, 76 (58) | 3, 109 | 17, 269 (132) | 3, 81 | 11, 145 (156) |
| Bot reads late | 0 | 2, 4 | 16, 110 (79) | 2, 4 | 2, 21 (5) | 3, 36 | 9, 75 (31) | 3, 44 | 9, 30 (19) |
| **Whole** | **51, 100** | 65, 118 | 156, 378 | 61, 112 | 76, 170 | 107, 254 | 200, 476 | 84, 192 | 110, 280 |
| Servers alone, p99 | 100 | 113 | 296 | 108 | 162 | 239 | 445 | 156 | 252 |
| Edges' cores: computing | | 3.1 | 4.0 | 2.6 | 3.0 | 2.5 | 3.0 | 2.1 | 2.8 |
| Sending, in the kernel | | 6.5 | 6.6 | 5.7 | 6.1 | 8.4 | 8.1 | 8.8 | 8.2 |
| Waiting for a core | | 3.0 | 2.5 | 0.9 | 1.6 | 6.1 | 2.8 | 6.1 | 2.9 |
| Replicas' cores; log threads on disk | | 2.0; 0.4 | 2.2; 0.2 | 1.9; 0.3 | 1.9; 0.2 | 2.2; 0.7 | 2.0; 0.2 | 1.8; 0.2 | 1.9; 1.0 |
| Idle, of the servers' 16 and the bots' 16 | | 3.2, 3.9 | 1.6, 0.9 | 4.6, 5.6 | 3.5, 3.1 | 1.4, 1.3 | 1.0, 1.2 | 1.7, 1.1 | 1.3, 0.7 |
| Why the last were last | | | Full bots, and pairs | Just missed a close | 69% on one edge thread | 77% paired | 52% on one thread | Queues and late bots | 89% on one thread |

## What was changed, and what each gains

On C, a series over UDP with one change left out at a time. Under 0.4 s was stolen around any fault. *More* is what the first two seconds took beyond calm play.

| Left out | More cores: edges, bots | More datagrams, thousands | First two seconds | Servers alone, the first | Hit gap p99 |
|---|---|---|---|---|---|
| Nothing: the first fault, the fifth and the eighth | 1.2, 2.6; 0.8, 2.3; 0.9, 1.9 | 164; 85; 94 | 170, 123; 144, 141; 129, 120 | 162; 123; 121 | 322; 294; 294 |
| Holding only empty turns: pairs begin at 60 ms, as they did | 1.2, 2.4 | 130 | 226, 207 | 207 | 364 |
| Holding those from the failover's start, on a thread that it will fill | 1.0, 2.6 | 217 | 170, 135 | 141 | 324 |
| Settling active standbys, and sending old turns with the next new one | 1.8, 3.2 | 181 | 195, 225 | 175 | 307 |
| No alarms for 2 s after an edge names a dead node | 1.6, 2.9 | 207 | 210, 165 | 127 | 303 |
| Fewer probes of a silent server | 0.8, 1.7 | 156 | 130, 117 | 123 | 295 |

- **One fault each proves little,** since three faults with nothing left out gave 129 to 170. Only the pairs and the standbys' pair of changes lie well outside that, for the servers alone.
- **The probes show no gain in time,** and the alarms none in fetches. They stay because their tests show the packets that they save.
- **Four changes left out together,** on B, with huge pages: 240 and 200 against 148 and 129 over UDP, and 258 and 258 against 175 and 214 over TLS.
- **The hosts' changes,** with all else that came between B's build and C's, on C: the commit's p99 in the first two seconds was 16 to 20, against 27 to 32. The servers' worst second after the return had 113 to 130, against 130 to 136.
- **The table of feeds is reserved at the start.** On B, single passes of an edge took 31 ms as it doubled. C had none over 30 ms in a failover.
- **Pairs still begin at 60 ms while handshakes are overdue.** Without that, a simulated cold crowd broke P12 by 4 ms in one seed of 40.

**What holding costs.** An empty turn that is held reaches its players a period late, so their longest gap is about 250 ms, and a game's buffer may grow for some seconds.

## What was tried and not kept

- **Holding empty turns in every large failover,** however idle the thread. On C that gave 142, 131 and 136 in the first second and 149, 146 and 134 in the next, but bystanders' longest gaps were 259 to 279, over their bound of 250. A false suspicion would also cost every player a late turn.
- **Holding them only once the queue is 20 ms.** That misses the first 200 ms, in which the queue is longest.
- **Deleting pairs, or holding only empty turns however long the queue.** On A, TLS then collapsed: hit players' gap p99 was 4.8 and 10.8 s, against 0.8. Those were later faults of a series that had already gone badly.
- **Huge pages.** On B, calm play took the edges 8.3 cores and the bots 10.1 with them, and 8.3 and 9.9 without. The servers had 6.3 GB against 5.0, in a longer run. [A smaller scene](cost-of-a-turn.md) saved 2 to 6%. They stay off.
- **Spreading the moves 1.5 s longer.** On A the first seconds were 382 and 330, against 317 to 717 in that series' other faults, and hit players' commands had 231. The shorter spread of 0.3 was not tried: moves are not the dear part.
- **Keeping the dead host's groups on their old grid,** or returning them to it by a third of a period a turn. Neither showed a gain, on A or on B.
- **Serving standbys after a thread's own players.** It had A's best fault, 317, and B's 239, with hit gaps of 864 and 449.

## Wrong guesses

- **That a move is what costs.** No function of a move has 0.05 cores. A player costs as much while its standby carries it, from 0.2 s on: a write apart, a visit in each sweep, its inputs twice, its probes and its fetches.
- **That the machine which builds could also measure.** Its hypervisor took up to 13 of 32 cores under this load.

## The final runs

`scripts/acceptance` ran each row unshortened, on a fourth such machine. The builds took turns, each with its own bots, and these are all twelve runs. 7da5f99f had the mended imitated disk too. There were no probes, so no figure for the servers alone.

| Row | Build | Stolen, s | First two seconds; the worst | Bystanders' longest gap | Hit gap p99, longest | Join p99 | Violations | µs a match-turn | Bytes a player-turn |
|---|---|---|---|---|---|---|---|---|---|
| `burst-udp` | 036e46a9 | 1 | 169, 182; 202 | 278 | 309, 459 | 2,227 | 0 | 99.8 | 92.2 |
| | | 2 | 146, 155; 155 | 278 | 335, 384 | 2,310 | 0 | 99.7 | 92.2 |
| | | 8 | 138, 143; 188 | 148 | 283, 315 | 2,138 | 0 | 94.8 | 92.3 |
| | 7da5f99f | 3 | 186, 191; 195 | 234 | 317, 397 | 1,978 | 0 | 99.3 | 92.5 |
| | | 4 | 230, 191; 230 | 231 | 318, 340 | 1,997 | 0 | 99.7 | 92.7 |
| | | 0 | 143, 134; 143 | 194 | 287, 308 | 1,894 | 0 | 93.7 | 92.6 |
| `burst-tls` | 036e46a9 | 2 | 161, 209; 288 | 292 | 364, 424 | 2,163 | 8: P10 | 116.2 | 139.9 |
| | | 5 | 159, 242; 293 | 354 | 342, 502 | 2,195 | 2: P10 | 115.3 | 140.2 |
| | | 2 | 166, 182; 263 | 290 | 334, 380 | 1,830 | 0 | 115.2 | 140.2 |
| | 7da5f99f | 7 | 313, 298; 435 | 354 | 477, 558 | 2,061 | 663: P10 | 120.3 | 129.4 |
| | | 2 | 278, 278; 331 | 339 | 408, 630 | 2,298 | 47: P10 | 116.9 | 139.2 |
| | | 1 | 305, 298; 305 | 373 | 475, 650 | 2,234 | 2: P12 | 116.8 | 139.2 |

- **Over UDP two figures are worse, and now miss bounds that 0.4 kept.** The join p99 is 250 to 310 ms longer in every pair, which was not traced. Bystanders' longest gap was 278 in two runs, probably from held turns.
- **The savings in a turn's cost do not show over UDP,** so 0.4's 5% is not won back.
- **The worst second was never the fault's over TLS, and only once over UDP.** Four of those five came 2 to 19 s after the return. They were not traced.
- **Over TLS a player is sent 0.7% more bytes,** probably since fewer turns share a packet.

## What stands in the way

- **Over UDP,** the first 200 ms of a process's first fault. Each edge thread then opens a thousand feeds in fresh memory and writes to 1,300 standbys, and one thread's queue reached 110 ms. Later faults had 11 and 25 over their first two seconds. Slicing that would lengthen the hit players' gap, which is at its bound.
- **Over TLS,** the load does not fit. Calm play leaves one or two idle cores on each side, and [four fifths of an edge's time is the kernel's](cost-of-a-turn.md), for one write and one acknowledgement a turn. On B, with huge pages and bots that took 5% less time, the same load broke no promise in three faults; on C it broke P10 and P12.
