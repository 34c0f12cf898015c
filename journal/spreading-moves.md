# A burst's moves, guests and cohorts

**The problem.** In `burst-udp`, bystanders' commands had a p99 of 190 to 330 ms in the fault's first second. `burst-tls` was worse than in fd37aaa1, and broke P10 and P12 ([the last trace](moves-and-searches.md)).

**The result.** **Both rows still miss their bounds, and [both are worse than fd37aaa1](#the-final-runs).** We made three changes. The moves are now spread, but the unshortened runs show no gain from any of the three.

## What the probes showed

[The probes and switches](spreading-moves.patch) apply to 81e1c5db. These runs were cut to end 5 to 7 s after the fault, with `--no-balancing`. Each letter is one machine with 32 cores, and *waited* is how long its cores waited for real ones.
Each line is **one run**, and the waiting alone moves the figures as much as any switch does. Times are in milliseconds.

| | Row | Switches | Waited, s | Bystanders' first two seconds | Gap p99 | Violations |
|---|---|---|---|---|---|---|
| A | UDP | None, under `perf` | 22 | 332, 249 | 430 | 8 |
| B | UDP | None | 15 | 304, 215 | 494 | 2 |
| B | UDP | No guests, spread moves | 22 | 253, 225 | 367 | 0 |
| B | UDP | And the old grid, and pairs only after 100 ms | 2 | 160, 148 | 313 | 0 |
| A | TLS | None, under `perf` | 19 | 550, 547 | 952 | 72 |
| A | TLS | None | 116 | 445, 459 | 722 | 245 |
| A | TLS | No guests, TCP seats counted once, BBR, rarer batches of inputs | 14 | 334, 260 | 372 | 32 |
| B | TLS | None | 15 | 354, 338 | 576 | 42 |
| B | TLS | No guests, spread moves, under `perf` | 69 | 406, 434 | 682 | 491 |
| B | TLS | No guests, and c8554496's bots, under `perf` | 19 | 400, 310 | 480 | 77 |
| B | TLS | No guests, spread moves, cohorts of 2,800, huge pages | 9 | 356, 372 | 584 | 7 |

The three switched TLS runs on B also had passes at nice 10, and counted a TCP seat twice only in a room with one feed.
Three more runs on A tried fd37aaa1's servers with today's bots. Nobody played, since those bots speak only version 3 of the protocol.

## What we changed

**Moves were not spread.** A client waited at random before it moved only if a pushed turn came *before its own alarm*. When its leader dies too, the alarm at 140 ms often goes first.
So on B, 60,000 UDP clients a second moved between 0.4 and 0.6 s after the fault, at about 80 µs each for the servers. Commits then took 34 ms. That also explains why the longer spread of [the last trace](moves-and-searches.md#the-trace) was not kept to.
Any new turn from the standby now earns the wait, which is 0.2 to 1.2 s, and less in a match that drops a seat within 3 s. Moves then peaked at 21,000 a second, and commits took 7 to 16 ms. Over TLS, where clients are patient with a slow edge, the peak only fell from 33,000 to 26,000.
The price is that a hit player's signals and uploads wait longer, as do those of a player whose own path has failed.

**The guests' class is deleted.** Standbys' turns waited 30 to 50 ms on average over UDP, and 50 to 300 over TLS. That did not protect bystanders: their threads began pairs at the same time with the class and without it.
It was only ever switched off together with something else, so we know no gain of its own.

**A seat on TCP counts twice only on a host that leads at most 10,000 turns a second.** That rule was measured on [one core](bystanders.md#tls-on-a-core), but it also kept every group of `burst-tls` apart, and so doubled its closes.
In the two runs with two groups in a cohort, the replica and log threads took 2.8 cores, against 3.2 to 3.7 in the others. Before the fault 6,000 to 8,000 feeds a second held a turn for a pair, against 43,000 to 71,000. Both runs had other switches too.
Our first rule, which asked whether a room has one feed, changed neither figure.

## What we did not change

- **The elections were a smaller cause than we thought.** Commits are slow for only 0.1 s, at 17 to 56 ms on average, and the replica threads' profile is flat then: opening feeds has 2% of it. Slices were not built.
- **Pairs decide the p99 over UDP.** Every run in which a thread began them had over 200 ms, and the one run without them had 160. It began them only after 100 ms in the queue, not 60.
  It also put each group that had failed over back on its dead leader's grid, by 25 ms a turn, so that 3,000 rooms do not go on closing at one instant. **These two are the next things to try.**
  They were not kept, because that run was also by far the quietest, neither was tried over TLS, and a longer queue leaves less of P10's 250 ms.
- **The bots are nearly full too.** They use 11 to 12 of their 16 cores over UDP before the fault, and 13 to 15 over TLS. In its first second they use 14 to 15.5, and are up to 180 ms late.
  c8554496's bots compute 0.5 of a core less, and gave no better run.
- **Huge pages** took 5.4 GB against 4.4, and we could not tell their gain from the cohorts'.
- **Passes at nice 10** left join p99 at 2.0 to 2.4 s.

## The final runs

`scripts/acceptance` ran each row unshortened, with balancing on, on one machine with 32 cores. The builds took turns, and these are all twelve runs. Each one missed its row's bounds.
fd37aaa1's servers were played by c8554496's bots, with ded82380's change that gives them the store as a bucket. So the bots differ too. Times are in milliseconds.

| Row | Servers | Waited, s | Bystanders' first two seconds; their worst | Gap p99, longest | Join p99 | Violations | µs a match-turn | Bots' cores; late at most |
|---|---|---|---|---|---|---|---|---|
| `burst-udp` | 4923f88b | 2 | 206, 172; 295 | 325, 365 | 1,946 | 0 | 106 | 11.5; 790 |
| | | 5 | 231, 198; 332 | 372, 426 | 2,253 | **2:** P10 | 107 | 11.6; 2,042 |
| | | 49 | 253, 253; 427 | 930, 1,126 | 2,221 | **738:** P8, P10 | 110 | 12.5; 322 |
| | fd37aaa1 | 1 | 234, 173; 262 | 289, 399 | 1,658 | 0 | 98 | 10.4; 672 |
| | | 1 | 205, 121; 205 | 317, 349 | 578 | 0 | 97 | 10.4; 201 |
| | | 12 | 238, 127; 238 | 313, 346 | 1,754 | 0 | 102 | 11.0; 288 |
| `burst-tls` | 4923f88b | 5 | 312, 312; 482 | 584, 628 | 2,266 | **109:** P10 | 120 | 14.4; 494 |
| | | 3 | 334, 402; 413 | 490, 756 | 2,125 | **68:** P10, P12 | 119 | 14.5; 2,637 |
| | | 3 | 292, 351; 351 | 471, 764 | 2,298 | **11:** P10 | 119 | 14.4; 429 |
| | fd37aaa1 | 15 | 370, 303; 370 | 436, 648 | 2,125 | **282:** P10, P12 | 114 | 13.3; 198 |
| | | 10 | 362, 247; 362 | 413, 614 | 1,398 | **8:** P10, P12 | 113 | 13.4; 234 |
| | | 3 | 293, 230; 293 | 379, 452 | 1,386 | 0 | 115 | 13.5; 264 |

The promises named are those of each run's first listed violations.

- **The new build costs more in every run:** the servers 8% over UDP and 5% over TLS, and the bots about one core. On cores this full, that is the likeliest reason for the rest. We found no one function that has it.
- **The first second is about as it was, and the next is worse,** by about 70 ms over UDP and 100 over TLS. The longer spread now puts moves there. So it may have cost more than it gained, and no unshortened run has it alone.
- **Over UDP, the worst second was never the fault's.** In the two quiet runs, bystanders had up to 295 and 332 ms between 9 and 21 s after it, with the host still dead, and the second had 317 again after the return.
  Those runs' bots were up to 0.8 and 2 s late, and we did not learn when or why. fd37aaa1's first run had something like it, 4 s after the fault. The shortened runs ended too soon to show it.
- **Over TLS, calm seconds have about 250 ms against 215.** fd37aaa1 breaks P10 and P12 there too when its cores wait.
