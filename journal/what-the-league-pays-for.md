# What the league pays for on small machines

## The questions, written before the runs

[The dress rehearsal](dress-rehearsal.md) had a p99 of 1,200 ms on 100 machines, where an older build had 131 on 500. One machine cannot say why, since nobody steals its time and a packet between its hosts costs almost nothing.

1. On 20 two-core machines at their full share, what do standbys, moves, live copies and the newer build each cost?
2. What does a cure of the worst gain by itself?
3. On 100 machines, with the rehearsal's workload, faults and bounds, is any client still dropped, or any join failed?

## The answers

- **Moves cost most, but they have become rare.** A cell whose bots were away for a quarter of their time sent twice the packets, and had a p99 of 813 ms.
- **Standbys are the only steady cost of the four:** 5 of a machine's 56 points of processor time, and a quarter of its packets. Live copies and the newer build cost nothing that we could measure.
- **Two causes were on nobody's list.** Admission shut a cell in its ramp-up, and a false suspicion flooded a machine that was already late. Both are mended.
- **[The run on 100](#the-run-on-100) dropped no client and failed no join.** Its p99 was 419 ms, against 130, and its longest failover 3 s, against 2. It lost far less time to its hypervisors than the rehearsal did, so the gain is not all ours.

## The trials on 20 machines

Each of four cells was a league of its own, with a store on a 21st machine. Treatments went round the cells, in one sitting of 73 minutes and 51 core-hours. A run measured 60 s, after a ramp-up of 60 s,
which is harsher than the league's 90. [All 80 runs](../benchmark-results/20-two-core-machines-trials.csv) are listed with their stolen time. Cells differ by more than most treatments do, so trust the costs more than the p99s.
Little time was stolen at first, so some rounds added a *thief*: a real-time process that took 15% of the cores on average, in slices of 6 ms, and up to 75% in some seconds. Others stalled each machine once for 150 ms.

| Calm, each treatment once in each cell | Stolen | Busy | Host, cores | Bots | Tunnel | Packets out a second | Each run's command p99, ms |
|---|---|---|---|---|---|---|---|
| 0.4 | 3% | 56% | 0.376 | 0.266 | 0.378 | 4,420 | 118, 118, 131, 293 |
| 1fcca540 | 3% | 56% | 0.376 | 0.265 | 0.376 | 4,320 | 122, 123, 126, 135 |
| The same, with bots that ignore `Move` | 5% | 57% | 0.382 | 0.270 | 0.373 | 4,340 | 120, 132, 307, 307 |
| And with no standbys | 5% | 51% | 0.365 | 0.245 | 0.326 | 3,280 | 116, 119, 121, 123 |

| With the thief, two runs each | Stolen besides | Host | Bots | Tunnel | Packets | p99 |
|---|---|---|---|---|---|---|
| 0.4 | 4% | 0.361 | 0.266 | 0.315 | 4,050 | 314, 696 |
| 1fcca540 | 5% | 0.379 | 0.279 | 0.319 | 4,280 | 232, 448 |
| No live copies | 3% | 0.367 | 0.266 | 0.326 | 4,260 | 327, 480 |
| No shunning and no balancing | 4% | 0.363 | 0.265 | 0.316 | 4,320 | 211, 453 |
| Bots that ignore `Move` | 3% | 0.360 | 0.261 | 0.317 | 4,050 | 161, 196 |
| And no standbys | 4% | 0.356 | 0.248 | 0.272 | 3,000 | 138, 230 |
| Bots at the servers' priority | 3% | 0.390 | 0.269 | 0.324 | 4,350 | 142, 976 |
| 0.3 as on the 500 machines: one edge for a bot, and no store | 4% | 0.336 | 0.223 | 0.278 | 3,090 | 196, 237 |

Hardly a bot moved in those runs, so they compare nothing about moves. Returning home and rebalancing were not tried apart from shunning.
In a profile of one machine no function of ours had 0.7% of the time, and two thirds of the edge's was the kernel's. Of its packets, 1,430 were TCP between servers, 1,040 standbys', and most others roaming players'.

**Wrong guess: the bots' low priority.** It was new in the rehearsal, but four runs without it gave 136, 142, 728 and 976 ms, by their cells. Huge pages gave 139 and 239, in the two fastest cells, which shows nothing.

### Admission shut cells in their ramp-up

In 7 of the 61 runs of 0.4's rule, a cell refused hundreds of creates. Each had a p99 of 293 to 976 ms, and joins of up to 48 s. In the one that we read, it stopped at 5,273 of its 7,400 seats, at a busy ratio of 0.4, and stayed shut for 30 s.
The last 2,000 players then came at once. Loading old matches makes the estimate dip, and a host that was silent for a moment froze the dip.
The new limit does not keep a dip: in 14 runs no cell refused more than about 40 times. We did not show that the refusals caused the lateness, rather than sharing its cause, since three runs with `--admit-all` were too few.

### A false suspicion

A stall of 150 ms made the other edges push 15 turns to each of that machine's 1,500 players, which is over three times its usual packets. [A push now ends](bugs/a-false-suspicion-pushed-turns-for-a-second.md) when the suspected host answers.

| Each machine stalls once; four runs each | Turns for each push | p99 | Stolen, on each run's worst machine |
|---|---|---|---|
| As it was | 15 | 144, 349, 760, 813 | 4, 6, 5, 7% |
| The push ends | 6 | 117, 146, 174, 176 | 2, 5, 4, 8% |
| No push at all, which would slow every real failover | | 126, 128, 200, 531 | 2, 2, 3, 55% |

The 760 is one of admission's runs, and the 813 the one in which bots moved. The second row is a prototype, which ended a push at any message from the host. The final rule also sent 6 turns, in three cells that were not starved; we lost those runs' latencies.

### Fewer pings

An idle standby is now pinged every 10 s instead of 5. In four pairs of runs, that saved 430 of 4,440 packets a second and 0.024 cores of tunnel, and did not move the p99.
A standby that has died is noticed within 13 s instead of 8. Sparing the answer's acknowledgement would save 150 more, but both ends would have to agree.

## The run on 100

One run of 579aa636's release build, with the rehearsal's workload, faults and bounds. It took 32 core-hours. [Its report](../benchmark-results/100-two-core-machines-run-4.json) has [a twin under the rule](../benchmark-results/100-two-core-machines-run-4-under-the-rule.json).
The procedure was first tried on the 20 machines, with an earlier build. That run dropped no client either, and had a p99 of 310 ms and a longest failover of 1,405. Its clocks had drifted 177 ms apart, so it reported turns as early.

| Times in ms: all bots, under the rule | The rehearsal | Now |
|---|---|---|
| Stolen on the median machine, and starved seconds | 11%, 30% | 3%, 12% |
| Wrong answers | 0 | 0 |
| Dropped clients, failed joins, refused matches | 283, 61, 16 | 0, 0, 0 |
| Command p99 (bound 130) | 1,200, 989 | **419, 172** |
| The median machine's | 371, 308 | 139, 120 |
| Failover gap, p99 in the worst fault (300) | 3,032, 1,648 | **1,956, 1,956** |
| The longest (2,000) | 4,055, 2,056 | **3,012, 3,012** |
| Join p99 (2,000) | 66,150, 38,502 | **2,483,** 1,149 |
| Breaches of P7, P8, P10 and P12 | 2,419, 1,028 | **1,013, 458** |

### Where the time goes

A command waits for its turn to close, so the least possible p99 is 99 ms and a commit, which took 3.6. The typical command took 69 ms. 44 of 98 machines kept the bound; the 90th percentile had 509 ms, and the last 4,992.
5.0% of the commands took over 130 ms. Each is counted under the first row that fits its second.

| What was the matter | Share of commands | Of those, slow | Share of all slow ones | Slow, in the rehearsal |
|---|---|---|---|---|
| The bot's own machine was starved | 12% | 27% | 67% | 48% |
| A failover in its cell | 0.4% | 15% | 1.3% | 29% |
| Its own machine was full | 1.1% | 55% | 12% | 67% |
| Two or more other machines of its cell were starved | 6.0% | 1.3% | 1.6% | 16% |
| One other was starved | 28% | 1.3% | 7.0% | 14% |
| Another was full | 1.9% | 3.7% | 1.4% | 19% |
| None of these | 51% | 1.0% | 10% | 5.8% |

| The median machine's two cores, before the faults | Running | Ready, but waiting for a core |
|---|---|---|
| Edge thread | 0.22 | 0.13 |
| Replica thread | 0.09 | 0.10 |
| Log thread | 0.02 | 0.03 |
| Bots | 0.22 | 0.21 |
| The tunnel's two processes, for 4,030 packets out a second | 0.35 | 0.40 |
| Stolen | 0.04 | |
| Idle | 0.84 | |

**What stands in the way** is that a machine's bots share its cores. The 60 machines with under 15 starved seconds had a median p99 of 121 ms, and the 19 with 45 or more had 377.
Besides two whose own host failed, nine machines' bots were moved off their edge for over a tenth of the run, and had p99s of 475 to 4,992. A move helps real players, but these stay on their machine, and add their packets to its tunnel.

### The waits of over 2 s

- **Eight players of machine 3 waited up to 3,012 ms,** which the report counts against machine 1's power cut. That failover's elections took 0.1 s. The waits seem to belong to the host's return, 20 s later.
  Within 0.4 s of its start it had shunned two nodes, as its peers did, and in the next seconds both lost their 3,000 players to machines that had no room. One of them had been shunned for 90 s and had kept its clients.
  A new host remembers no unsteady peer and takes nodes that have not reported for idle, and an edge obeys any one host. We read that in the code, and **have neither reproduced nor mended it.**
  P7's first breaches are of the same move: the inputs were in a turn after 0.3 s, and their sender saw it 1.8 s later.
- **Four players of machine 13 waited up to 2,164 ms** while its neighbour was frozen. It was losing 50 to 66% of its time. The cell's other machines waited at most 856 ms.
- **82 players of machine 6 waited up to 3,508 ms after its partition had healed.** Its own edge had no players then, so all 1,500 were crossing its tunnel, and they took 50 s to come home. The records do not say where those waits were spent.

### What may still drop clients

All 283 drops of the rehearsal, and 58 of its failed joins, were in late-game matches. Their bots replay about 26,000 turns each, and a full bot thread gives that a sixteenth of its time.
In three trials, a machine lost half of its time from the ramp-up on, with the thief besides. Joins then took 60 to 70 s, and in two some failed, once with admission off. Among 1,000 machines there will probably be such a one.
That share of time is the load tester's own rule, and we left it alone.
