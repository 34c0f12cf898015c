# Where the time goes

**The question, written before the run.** On real two-core machines that each carry their share of the league, in which phase does a command spend the time beyond its period,
what do the cores do meanwhile, and why are the worst machines worst? One machine cannot answer that: its paths are loopback, its syncs are shared, and nobody steals its time.

**This is 40 machines, not 1,000.** Each had its full share, and a turn never leaves its cell of five, so more machines add cases but no new path. The one run on 1,000 is kept for the finished build.

## Method

Commit c680512f with [a probe](where-the-time-goes.patch), on 40 virtual machines with two EPYC cores, by [deploy/league](../deploy/league/README.md). One more ran etcd and the store.
They played 12,000 matches of `workloads/league.toml` for 120 s, with 56,976 players and 7,473 spectators. Two machines in different cells lost power after 86 s.
Bots ran on the same machines, and the network is a tunnel that uses their cores too. It is one run.

The probe timed the phases from the 10th to the 60th second, and `/proc` gave the threads' times for the same span. `perf record -a -g` then sampled every core for 12 s.
The command's own figures are the bots', for the whole 120 s.

## The limit

A command falls at a random moment of the 100 ms period, so it waits 50 ms at the median and 99 ms at p99. It then needs one round trip to a follower (2 ms here) and one sync (1.3 ms).
**The limit is 53 ms at the median and 102 ms at p99. The run had 73 and 416.** The median machine's p99 was 124, which is 1.2 times the limit, but 25 ms beyond the wait where 3 would do.

## The table

Times are in milliseconds. The last three columns take each machine's p99, and give the median machine, the one at 90% and the last.

| Phase | Limit | Typical (p50) | Slowest 1% | Half of the machines | 90% | Last |
|---|---|---|---|---|---|---|
| In the room, until its turn closes | 50; 99 | 36 | 98 | 98 | 98 | 140 |
| Of that, the close is late by | 0 | 0.1 | 4.9 | 1.8 | 9.8 | 87 |
| From the close until a majority has synced | 3.3 | 5.5 | 47 | 11 | 81 | 170 |
| At the edge, until the turn's writes begin | 0 | 0.7 | 106 | 9.0 | 113 | over 400 |
| One batch of writes | 0.5 | 0.6 | 4.6 | 3.6 | 7.4 | 40 |
| **From a command to its turn** | **53; 102** | **73** | **416** | **124** | **293** | **1,741** |
| Gap for a player whose machine died | 200 | | 230 and 253 | | | 255 |

The limit of a batch of writes is the kernel's measured cost, and that of a gap is one period plus the 100 ms in which a death is noticed.
The probe does not cover an input's way to the room, or the bot's own read. The room's median wait is 14 ms under half a period, which suggests that inputs spend about that long in the edge's batches first.

| The two cores, over all machines | Share |
|---|---|
| The server computing: replica 3.7, edge 3.6, API 1.1 | 8.4% |
| The server sending, with the loopback's receive work, and reading | 8.5% |
| The server on disk | 0.8% |
| The server's other time in the kernel: wake-ups and timers | 1.7% |
| Bots | 12.9% |
| The tunnel | 9.5% |
| The kernel's workers, and the rest | 9% |
| Idle | 41% |
| No sample, which includes stolen time | 8% |

| On the median machine | Running | Ready, but waiting for a core | Switched in, a second |
|---|---|---|---|
| Edge thread | 23% | 16% | 1,170 |
| Replica thread | 10% | 11% | 1,200 |
| Log thread | 2% | 3% | 330 |

## Why the last were last

- **A slower machine.** The five worst were one cell, in which three machines had 47%, 48% and 24% of their time stolen. Their p99s were 1,741, 752 and 337, mostly at their own edge.
- **Waiting for others.** That cell's two sound machines had 293 and 243. Their commits had a p99 of 73 and 81 where others had 11, since a group there has an even chance that both its followers are starved.
- Five more machines had 5 to 14% stolen, and p99s of 131 to 184. One with nothing stolen had 203, and its phases do not show why.
- **Not the injected faults, and not more work.** Those cost at most 255 ms. The median machine led 311 matches, and the busiest 414, which had taken them from the starved.

The run broke P8, P10 and P12, with 465 violations. No turn or input was lost or changed.

## Twice the load

The same machines were then given 600 matches each. **Admission let them all in, and every machine collapsed.** The median one was 6% idle and had 12% stolen.
Its edge thread ran for 27% of the time and waited for a core for 60%, so a turn waited 98 ms at the edge at the median, and over 400 at p99. Commits took 12 and 63.
The API's thread took 12% of a core meanwhile, nearly half of what the edge got. The bots' own figures for this run were lost, because their files were too large to fetch.

## What follows

1. **The tail is the problem, and it is starved machines.** They come several to a cell, so moving the work of one is not enough, and their neighbours suffer through the quorum.
2. **On a sound machine, threads wait for a core about as long as they run,** though the cores are 41% idle. The likely cause is that a cohort wakes the replica, the tunnel, the edge and the bots at one instant. Less work in each burst is what shortens that.
3. **Admission must see a full machine,** as by the time that its threads wait for a core. This edge ran for only 27% of the time, and was full all the same.
4. The disk is not in the way: a sync is 1.3 ms of a 5.5 ms commit.

## Fewer wake-ups, and busy polling

Five hosts with 300 matches each ran on one quiet machine, once for each row. The bots had other cores, and there was no tunnel. Times are µs a match-turn.

| Ten cores for the five | Cores | The edge's and the replica's wait for a core | An edge's starts a second | Command p50, p99, ms |
|---|---|---|---|---|
| As it is | 87 | 12, 9 | 469 | 57.4, 106.8 |
| An edge wakes each 14 ms and not each 7 | 82 | 10, 10 | 364 | 57.6, 107.6 |
| Each 25 ms | 83 | 10, 9 | 328 | 57.6, 108.4 |
| Threads poll for 300 µs before they sleep | 136 | 17, 20 | 378 | 57.8, 107.6 |

With one core for each host, waking each 25 ms took 98 µs against 101, and polling for 100 µs took 110. **Neither is kept.** Polling costs time and lengthens the waits. Fewer wake-ups save at most 5%, which is within the noise, and would delay the inputs of players whose leader is elsewhere.

The median of 57 ms did not move with the batch. So here the inputs' time in the edge's batches is not added to their wait: an edge reads them just before its own host closes turns.

## A match-turn on a full core

This is one profile of each path, of the production build of 73b6b41e, with each host on one core. Times are µs a match-turn, for all three hosts. The run on sockets missed its bound.

| Part | Sockets, 950 matches | Raw sender and XDP, 1,700 |
|---|---|---|
| The kernel, for the edge's calls | 36 | 11 |
| Soft interrupts | 23 | 2, and about 5 on the bots' cores |
| Writes to the interrupt controller, mostly to reach the bots' cores | 12 | 10 |
| The edge's code, its transport and its cipher | 12 | 13 |
| The replica's code | 7 | 6 |
| The log, and the kernel for the replica | 5 | 2 |
| Wake-ups | 4 | 2 |
| Segments, live copies and the API | 4 | 4 |
| **All** | **103** | **50** |

Our own code is about a fifth on sockets, so even without it they would carry only 1.3 times as much. Through XDP it is nearly half.
