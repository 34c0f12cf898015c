# Bystanders in a burst

**The problem.** When a machine with 3,000 rooms and 20,000 clients died, the other players' commands had a p99 of 160 to 280 ms, against an aim of 130. The report's figure also counted some hit players, and pooled five seconds.

**The result.** The report now judges true bystanders, second by second. **Every burst row still misses, and [the last runs](#the-last-runs) show no gain over fd37aaa1.** Over UDP only the first second misses. Over TLS the servers' 16 cores are full before the fault.

## The measure

Only the report knows whom a fault hit, so each player keeps its own commands. It counts the prompt ones by the second, in a byte each, and keeps the others whole. A prompt command is taken to have waited
one period and 15 ms, so the figure is never below the truth. Keeping every command would take gigabytes on a thousand machines. Estimating the bystanders' share of the shard's totals would have been smaller still, but not exact.

The seconds run from the fault until 30 s after the machine's return, so the figure also covers the clients' way home.

## Where the time goes

`scripts/thread-times` reads each thread's times from the kernel. These runs had the full number of matches on a quiet machine with 32 cores, but were cut to 20 s, with the fault at 12. Both rows have the old rules.
Times are in cores, of which the servers have 16.

| Row | Threads | Before the fault: computing, kernel, waiting for a core, on disk | In its first second |
|---|---|---|---|
| TLS | Edges | 1.6, 6.8, **7.0**, 0 | 2.3, 7.6, 3.3, 0 |
| | Replicas | 3.0, 0.3, 0.6, 0 | 2.3, 0.4, 0.3, 0 |
| | Logs and segments | 0.3, 1.0, 0.8, 0.5 | 0.1, 0.6, 0.8, 0.3 |
| | APIs | 0.5, 0.2, 2.9, 0 | 0.4, 0.2, 1.5, 0 |
| | Bots, on their own 16 | 4.7, 6.5, 1.5, 0 | 5.3, 7.6, 1.5, 0 |
| UDP | Edges | 2.0, 5.9, 3.8, 0 | 2.8, 6.1, 2.1, 0 |
| | Replicas | 3.0, 0.4, 0.6, 0 | 2.3, 0.4, 0.3, 0 |
| | Logs and segments | 0.3, 0.8, 0.7, 0.7 | 0.2, 0.5, 0.5, 0 |
| | APIs | 0.4, 0.2, 1.0, 0 | 0.4, 0.2, 1.3, 0 |
| | Bots | 5.9, 4.6, 0.8, 0 | 6.3, 6.5, 0.8, 0 |

**Over TLS the burst is not the cause.** The servers use 14 to 15 cores before it, and their edges wait for a core as long as they run. Bystanders were as late 7 s after the fault as in its first second.
In a profile at a fifth of the size, 69% of an edge's time was in `send`, of which over half is the receiver's part on loopback. Reading took 5%, polling 3% and timers 3%. No function of ours had 1%.
The kernel's own profile is flat, and most of it looks like cache misses on the two sockets.

**Searches filled the replica threads.** Shortening the run crowded the spectators' look-ups of their matches into 6 s. Each copied the names of every room on every host, and searches take all of a replica thread's spare time.
We had not foreseen that. Join p99 was 23 to 30 s in every run below, every run had violations, and the replica threads' figures are too high by perhaps a core. The unshortened rows have the same searches in their first 20 s.

## What was tried

One run each, in this order, of one build with switches, which [this patch](bystanders.patch) has. The API threads were lowered to nice 19 in all but the old runs, as passes now are.
So no line shows one change alone. Times are in milliseconds.

| Row | Rules | Bystanders' p99 in each second | Their longest gap | Hit players' gap p99 | Waited for real cores, s |
|---|---|---|---|---|---|
| UDP | Old | **252** 134 131 131 129 128 137 199 | 306 | 393 | 16 |
| UDP | Guests, crowds and the sweep | **152** 128 128 127 131 128 139 132 | 184 | 331 | 3 |
| TLS | Old | 310 304 250 315 242 233 240 271 | 388 | 497 | 25 |
| TLS | Guests, crowds and the sweep | 261 230 232 282 234 238 241 259 | 319 | **816** | 1 |
| TLS | And no pairs, prompt inputs, moves over 2 s | 239 298 280 292 303 312 265 346 | 326 | 748 | 4 |
| UDP | The same | **137** 126 124 124 125 124 124 126 | 165 | 322 | 1 |
| TLS | No pairs, prompt inputs, slices of 1 ms, Reno, delayed ACKs | 226 271 270 257 281 314 327 292 | 310 | 878 | 1 |

- **Guests.** A standby's reads and writes have a class of their own, after the edge's own turns and before handshakes. After 50 ms they get up to half of the thread.
  In these runs overdue turns still went before overdue guests, and on a full thread turns are always overdue, so hit players waited 816 ms. The two now go by their deadlines.
- **Crowds.** One overdue caller used to begin pairs, and after a failover there always is one, since players open new standbys. It now takes 100.
- **The sweep** used to unsettle a player whose turn was queued, which was then written to apart. Such a player now stays settled. Skipping its visit instead could have starved its timeouts.
- **Prompt inputs.** A thread slept for 7 ms and also wrote to a host at most each 7 ms, so an early wake-up made an input wait for both. Halving the second took about 4 ms off the calm seconds over UDP, for 104.8 µs a match-turn against 103.5.
- **Pairs stay.** Without them the full TLS cell had 105 and 48 violations against 9, and its bystanders were later in all but the first second.
- **Searches** now rule out a match with few, short ASCII names without copying them.
- **Moves over 2 s** were not kept. They probably explain the bots' lag falling from 33 ms to 9 in the first second, and part of the 137. But a hit player's signals and uploads would wait that much longer, and a match may drop a seat after 1 s.
  It is the next thing to try, with a bound from the match's settings.

## The last runs

One run each, in this order, on one machine with 32 cores, with the workloads' own ages and spectators. All but the second were cut to end 10 s after the fault. fd37aaa1's servers were played by c8554496's bots, and ded82380 had its own.
That build has other changes too, such as protocol version 3.

| Row | Servers | Bystanders' first second; their later ones | The old figure | Gap p99 | Join p99 | Bots' cores in the first second | Violations | Waited, s |
|---|---|---|---|---|---|---|---|---|
| `burst-udp` | fd37aaa1 | 247; 116 to 125 | 220 | 320 | 1,024 | 13.9 | 0 | 2 |
| `burst-udp` | ded82380 | 238; 115 to 128 | 210 | 335 | 1,440 | 14.7 | 0 | 2 |
| `burst-tls` | fd37aaa1 | 293; 217 to 229 | 262 | 375 | 1,251 | 15.2 | 1 | 5 |
| `burst-tls` | ded82380 | 395; 241 to 313 | 328 | 548 | 2,080 | 13.7 | 150 | **79** |
| `burst-full`, 54,468 players | ded82380 | 128; 115 to 119 | 124 | 301 | 40,653 | 10.1 | 304 | 2 |
| `cold-tls` | ded82380 | 306; 155 to 306 | 278 | 1,768 | 2,150 | 14.5 | 4 | 6 |

**The shortened runs' gain over UDP did not hold.** There most spectators were still waiting for their searches, so few joined in the burst. Here the bots use 14.7 of their 16 cores in that second, and the servers 13.
We did not separate the bots' lateness from the servers'. The new `burst-tls` run lost much time to other tenants, so it neither shows a regression nor rules one out.

With searches out of the way, replica threads take 1.9 cores and not 3.4. Over TLS the edges take 10.8 before the fault, 8.9 of them in the kernel, and wait for 6.2 more. The servers use 14.2 in all.

In `burst-full` the bystanders were on time, but spectators waited up to 40 s and some creates got no answer. The row creates its matches from replays during the measured time, and retries thousands that are refused.
We suspect that this fills the API or the load tester's own matchmaker, and did not trace it.

## TLS on a core

`scripts/wire tls --pin --admit-all`, four runs at a time on 8 cores each, one run of each line.

| Matches a host | Change | µs a match-turn, with interrupts | Packets in, out | Command p99 |
|---|---|---|---|---|
| 500 | None | 129 | 6.5, 6.2 | 118 |
| 500 | **A seat on TCP counts twice in a cohort** | 132 | 6.5, 6.2 | **111** |
| 600 | None | 132 | 6.5, 6.2 | 132 |
| 600 | Counted twice | 138 | 6.5, 6.3 | 134, with bots 73 ms late |
| 600 | And Reno for BBR | 138 | 6.5, 6.3 | 118 |
| 600 | Or `TCP_QUICKACK` off after each input | 140 | 6.5, 6.0 | 120 |
| 700 | Counted twice, without and with both | 123, 124, in pairs | | 212, 221 |

Two groups of TLS players that close together take an edge over 20 ms, so they are now kept apart. That buys about 7 ms for 2 to 5% more time. Neither socket option saved any, and neither was kept.

**What stands in the way.** Each turn is one packet to each player, and one ACK back, which are 10 of the 12.7 packets. Linux holds an ACK for 40 ms, or for the round trip if that is longer, and no option raises that.
So the next turn, 100 ms on, cannot share it. Only 40% of inputs could share a packet with an ACK, unless the SDK held them back, which would risk a whole period. The core is full near 700 matches, so 1.2 times the 560 to 650 that it held is out of reach.
What is left is to send fewer turns, by holding empty ones, which makes games buffer more.

## Old and new in turn

Unshortened rows on one quiet machine, fd37aaa1's servers in turn with a9b1189e. Each side has its own bots, and the new ones speak version 3.

| Row | Servers | Bystanders' worst second | Gap p99 | Join p99 | Violations | Waited for real cores, s |
|---|---|---|---|---|---|---|
| `burst-tls` | fd37aaa1 | 292, 275, 359 | 374, 320, 407 | 1,434, 1,274, 1,366 | 0, 0, 81 | 11, 1, 264 |
| `burst-tls` | a9b1189e | 382, 362, 338 | 495, 396, 431 | 2,099, 1,798, 1,760 | **135, 63, 44** | 23, 8, 19 |
| `burst-udp` | a9b1189e | 250 | 345 | 1,958 | 0 | |
| `burst-full`, 67,844 players | fd37aaa1 | 239 | 578 | 54,682 | 93 | |
| `burst-full`, 60,188 players | a9b1189e | 131 | 282 | 51,814 | 103 | |

**Over TLS the new build is worse, in every run.** We have not found which change did it. Lean turns cost the edge more instructions, cohorts are smaller, and guests take up to half of a full thread.
`burst-full`'s slow joins are as slow on fd37aaa1, so the thread for passes did not cause them. Admission now takes 11% fewer players there.
