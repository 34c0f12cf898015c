# What broke P10 at peak load, and what begins pairs

**The problem.** P10 (keeps the rate) broke with 80,000 connections, and in one run of three of `burst-udp`. Neither had been traced, and the burst also missed its bound for bystanders.

**The result.** The first was our own rig's fault, and is mended. **The second did not recur on a quiet machine, so its cause is still unknown.** Nothing that we tried on the burst was kept.

[The probes](late-at-peak.patch) split a late run of turns into the schedule's slips, giving way to other cohorts, saving, the edge and the bot. Their switches hold the attempts below, but for the first.
Runs are on four machines of 32 virtual cores. Times are in milliseconds.

## 80,000 connections

We guessed that slips and cohorts added up. They were at most 5 of any late run. The breaches that we read were all from before the measured time, in which the report's "bots on time" does not count.
In the quiet run that had some, a thread of bots shared a core with the interrupts of 8,000 players, and was full when the last of them joined.

| Bots on those cores | Breaches | Most behind while players joined | The bot's part of that |
|---|---|---|---|
| Yes | 0, 16 | 234, 412 | 144, 421 |
| No, as `scripts/wire` now has it | 0, 0 | 120, 142 | 1, 9 |

The rest is a turn that was held for a pair. A fifth run, of the old rig, had 489 breaches while its cores waited 153 s for real ones. There the edges were late.

## P10 in the burst

Three unshortened runs with probes had 0, 1,424 and 0 breaches. In the second the cores waited 577 s. The third had the first rule of the next table, and outside its failover no traced player was over 61 behind.
Two suspects are left: pairs on top of bots that stall for up to 90 while players join, and the end of the run, where bots are up to 180 late while the rest leave.
In each run one sync took 550 to 640, and in the two that we could date that was as the dead host returned. Players lost at most 58 to it in the third.

## Bystanders

**The checker counted players who were hit,** unless they had stalled. It now leaves out their commands, late or not, and reports the older figure beside it. That is 8 to 26 higher. The figures here are the new one.

Four fifths of bystanders' late commands were held for pairs, while the crowd moved. All threads have the same load, but those that wait most for a core keep a moving player waiting for 150, which begins pairs.
These runs of `burst-udp` were cut to 20 s. The first two rules ran in turn with the present one, whose figures are in brackets. The others ran once, after it.

| Attempt | Bystanders' command p99 (bound 130) | Their longest gap (250) |
|---|---|---|
| Callers must stay overdue for 20 | 176, 126 (146, 188) | 321, 157 (257, 287) |
| Or the thread must have been full for 75 | 176, 132, 194 (142, 152, 132) | 273, 214, 274 (216, 237, 210) |
| Edge threads get the replica thread's priority | 142 (152) | 253 (245) |
| Moves are spread over 2 s | 198 (152) | 294 (245) |

With probes, the first rule also had 198 unshortened, and 254 with a breach of P12 while its cores waited 23 s. Its threads came to pairs anyway, with longer queues. So early pairs seem to earn their cost.
The second rule does have a gain: half-idle edges began no pairs while 80,000 connections joined, where they had eight times. A caller's deadline counts its own round trips, so one can be overdue though the edge is not slow.
We chose the burst, and reverted that commit. With the present rule, gap p99 was 271 to 288 in all nine runs (300).

Over TLS, with probes, edges wrote pairs even before the fault, and bystanders had 270. The cold row over UDP took 1,362, and 1,272 with the first rule. We have no new idea for either.

## At half of the capacity

The slowest commands wait 11 for their cohort's other turns to be sent. One run each:

| Turns a second | Command p99, and its aim | With `--cohort-seats 0` | µs a match-turn, without and with it |
|---|---|---|---|
| 10 | 115 (110) | 108 | 78, 85 |
| 30 | 45.6 (43.3) | 42.0 | 61, 76 |

So the aim can be met, for 9 to 24% more processor time. We kept the default. Sending a turn first to those who have a command in it would improve the figure for nothing, but only by making turns less even, so we did not build it.

## Where admission stops

Three one-core hosts stopped at 1,544 matches over UDP, 0.81 of the earlier capacity of two, and the limit was still rising by about 1% in 4 s. Edges then took 0.81 of a core and replicas 0.34, of the 1.2 that admission allows.
So it stops where it is meant to, and the rest is the reserve for a dead machine's handshakes. We left it, since TLS already stops at 1.12.

## The last measurement

[The manual](../docs/performance.md) has every run of 1ab0fb6f, from one machine in 52 minutes. Its cores waited 714 s in the searches, 318 in `burst-udp` and 116 in `burst-tls`, and at most 22 in each later stage.
We did not run the bursts again, so that commit has no quiet run of them. Admission's shares are over capacities that were found on starved cores. Over the best search they would be 0.84, 1.07 and 1.25.

Two rows had missed in a rehearsal, which had the second rule for pairs, and ran four rows at a time. So we ran them by themselves at 79b564e3, and then gave `return` the whole machine.

| | Rehearsal | By itself | At 1ab0fb6f |
|---|---|---|---|
| `return`: the longest gap (250), and how busy its core was | 975, 80% | 118, 60% | 121, 64% |
| `short-of-time`: commands in time (90%) | 88.1% | 80.8% and 78.8%, side by side | 74.7% |

`short-of-time` [once had 100%](congestion.md#processor-time), on another machine. We have not traced it. In the rehearsal `action`, `armies`, `cheats` and `congestion` held.
When a broadcast's leader froze, a viewer waited 2.3 s, where an earlier run had 0.13. That is untraced too.
