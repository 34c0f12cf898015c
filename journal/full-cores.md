# Why a core was full at 55%, and what is left of a match-turn's cost

**The problem.** A pinned host missed the bound of 130 ms on command p99 with its core 46 to 61% busy. So capacity rose less than cost fell, and admission, which counts
processor time, took 1.35 times what could be carried. The cost itself was also far from its aims.

Figures are from two virtual machines: eight cores of a busy **Xeon**, and a quiet **EPYC** of 32.

## The knee

We first blamed the bots, and then the kernel's scheduler. Neither was at fault. One host that led every match held 113 ms at about 95% busy on the Xeon. On the EPYC the bots were 3 to 5 ms late, and a trace
showed the replica thread waiting over 1 ms for its core in 4 of 2,453 wake-ups. (Real-time priority for that thread left two hosts spinning. We did not find where.)

But most misses had a p99 of 190 to 210 ms, which is the mark of turns being written in pairs. Any 100 ms without an empty queue began two seconds of that. Three things were changed.

1. **Pairs begin only when turns wait long.** A [trace of the bursts](traced-bursts.md) found the same at the same time, and its rule is the one that was kept. The next table has a simpler one.
2. **The writer of segments rests** for 10 ms after each 64 KB. A segment takes about 20 ms to compress, and one is due each second. A lower priority would do without sleeps, but on a full machine it could starve the writer until its disk counted as hung.
3. **Cohorts are kept 30 µs a seat apart, and not 10.** A seat takes 11 to 15 on a core that also runs the host, so each cohort queued behind the last. A new group also shares a cohort until it outgrows it. A trace had shown three of eight cohorts to be groups of 17 rooms.

| All three, on the EPYC, one run each | Busy | Command p50, p99 before, ms | After |
|---|---|---|---|
| TLS, 600 matches a host | 71 to 81% | 77, 204 | 68, 123 |
| UDP, 1,000, with 2 s stolen from ten cores | 85 to 91% | 148, 3,341 | 82, 208 |

We then added the other two one at a time to the rule that was kept. That was on the Xeon, with 1,033 matches a host and each packet slowed by 5.5 µs.

| Build | Command p50, p99, ms | Again, with 3 to 8 s stolen from eight cores | µs a match-turn at 1,250 matches, unslowed |
|---|---|---|---|
| The rule for pairs | 67, 122 | 71, 128 | |
| And the writer's rests | 70, 127 | 74, 134 | 56.1, 55.9 |
| And the cohorts | 62, 114 | 75, 214 | 52.8, 54.6 |

So the cohorts gave 8 ms and about 2 µs, though not on starved cores. **The rests showed no gain by themselves.** They stay because the trace did show the writer holding the core for 5 ms at a time without them, and 2 with them.

## Where the time goes

| µs a match-turn over UDP, under `perf` | Xeon, 1,250 matches | EPYC, pinned, 2,400 |
|---|---|---|
| The kernel sends 5.1 packets | 15.9 | 50.5 |
| Its reading of 1.6 packets, and the interrupts that hit our threads | 2.8 | 17.0 |
| The rest of the kernel: syncs, peers and waits | 5.0 | 6.4 |
| The edge's own code, with its cipher | 11.0 | 9.8 |
| The replicas' own code | 9.2 | 7.6 |
| The log, the API and compression | 2.3 | 1.2 |

**On the EPYC four fifths are the kernel's, and a quarter of everything is one instruction,** the write to a register that interrupts another core or sets a timer. Nearly every packet wakes the bots' receiving core, and that hypervisor
makes it cost several µs. So half of d10dfc9b's cost is about what the kernel alone takes there. No packet is idle: 5 of the 5.1 carry turns, and 1.25 of the 1.6 carry inputs.

`scripts/wire --path polled` has a core poll the pair, as a card would take the packets. It gained less than we had guessed, and it helps the old build too. One round on the EPYC, whose searches were cut short:

| Polled | Matches a core, d10dfc9b | Now | µs a match-turn there, with interrupts |
|---|---|---|---|
| UDP | 909 | At least 1,221 | 75, 65 |
| The raw sender | | At least 1,679 | 45 |
| TLS | 515 | 713 to 808 | 120, 95 |

## What else was tried

Runs on the busy Xeon differ by a fifth. So we ran a different build on each host of one cell, and compared their profiles. Equal builds then agree to about 0.5 µs for each thread.

| Change | µs a match-turn | Verdict |
|---|---|---|
| A pass skips quiet peers, and its buffers begin large enough | Replica 9.7, 9.8, 10.2, against 9.9, 10.5, 10.5 | Kept |
| UDP's alarms are scanned in blocks | Edge 11.2, 11.5, 11.6, against 11.0, 11.3, 11.4 | No gain at this size. Kept, since the old scan grew with the load: 0.16 µs at 1,250 matches and 0.38 at 3,000 |
| A poll's connections are loaded together, over TLS | Edge 12.0, against 11.5, 11.5 | Removed |
| [Turns stay in their entries](tail.md) | None | Kept for its memory |
| Huge pages, by `MIMALLOC_ALLOW_THP=2` | 42.7, 54.6 in all, against 45.3, 57.0. On the EPYC 59, 64 against 60, 64 | Still off. They take 29 KB more a match, and a fault may wait for the kernel to compact memory |
| The program's code on huge pages too | 42.5, 54.3 | No further gain |
| Cohorts of 2,500 seats, in a run of its own | Log 2.2 against 4.3, and 6 ms more at p99 | Only with the raw sender, as before |
| An edge wakes each 24 ms and not each 7, likewise | None that shows | It would also delay handshakes and hedges |

## The distance that is left

Thirteen groups of two rooms each cost 13.5 of the Xeon's 48 µs. That is the price of waking: a host's threads did so about 700 times a second, and each time found their code cold, for 50 µs or more.
About a third of it comes with the cohorts, at 0.6 µs each. So sparing one sync in three could save about 1 µs, and we did not try it again. The rest is the heartbeats and the reading of players, which failovers need.

A match-turn takes about 14,000 instructions at the edge and 15,000 at its leader, by callgrind on 100 matches. No function has more than 7% of either, and the largest at the edge is the cipher.
Flat rooms and connections without their own copies were not built: from the lines of cache that they would save, we guess 1.3 and 0.7 µs.

Without any of our code the Xeon would take 19 µs, and d10dfc9b takes about 60. To halve that, our 29 would have to become 11. We know of no design that does so and keeps the promises. A build that is guided by a profile was not tried.
