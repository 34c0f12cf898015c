# Twice the matches on a core: what was reached, and what stands in the way

**The aims,** against fd37aaa1: 2.2 times the matches on a core with privileges, 1.2 times without, a command p99 of one period and 10 ms at half of capacity, and three times the matches on one host.
**Only the latency was reached.**

All runs are of `scripts/wire` on quiet EPYC virtual machines of 32 cores, with old and new in turn, each against its own bots. Several ran side by side, for 7 s each. Times are µs a match-turn on the hosts' cores, with interrupts.

## Capacity

Each host has one core. Each round tried more if the last load had held, and less if not, so these are brackets and not searches. `*` missed a bound, and `!` broke a promise.
The new build is guided by a profile, and also has lean turns, lean packets, the cohorts below, and the affinity that was then dropped, which does nothing with one edge thread.

| Matches a host: µs, p99 in ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| fd37aaa1, sockets | 900: 89, 186! | **826**: 88, 118 | 941: 84, 198! |
| New, sockets | **1,020**: 77, 118 | 1,091: 75, 182* | 1,001: 81, 178! |
| New, raw sender and XDP | 2,000: collapsed! | 1,835: collapsed* | **1,683**: 46, 117 |
| fd37aaa1, TLS | 540: 132, 121 | **624**: 125, 128 | 668: 128, 223! |
| New, TLS | 620: 122, 116 | **669**: 122, 129 | 716: 114, 208* |
| fd37aaa1, sockets, `--path card` | 1,250: 64, 115 | **1,338**: 59, 113 | 1,432: collapsed! |
| New, raw sender and XDP, `--path card` | 1,950: collapsed* | 1,789: 49, 203* | **1,641**: 48, 119 |
| The bare relay, at 1,200 | 75, 89% busy | 74, 89% | 78, 93% |

The XDP runs on the old rig include 4.4 µs that ran on the bots' cores. Had that been on the host's, 1,683 matches would have made it 77% busy and not 69%. The relay cannot carry more than about 1,350.

A host that **collapsed** was 98% busy or more, and its API's thread took 5 to 8 µs where it usually takes 0.3. So it was still taking in players when the measured time began: 6,000 matches in 20 s may be more than three full cores can admit.
A longer ramp was not tried. In one such profile the edge's sweep took 19% of its thread.

## Searches

`scripts/compare` later searched with the production build of 73b6b41e, for 8 s a run, with several runs side by side. Its time ran out during the third round. Each cell has the most matches a host that held, and the fewest that failed.
`?` says that the bots were over 15 ms late in the run that failed.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| fd37aaa1, sockets | 1,041; 1,124 | 892; 964 | 892; not finished |
| New, sockets | 1,011; 1,092 | 936; 1,011 | |
| New, raw sender and XDP | 1,620; 1,750 | 1,794; 1,888 | |
| fd37aaa1, TLS | 648; 685? | 600; 648 | 639; 681? |
| New, TLS | 651; 703 | 651; 703? | 651; 703 |

**The brackets above flattered us: sockets and TLS have gained nothing that a search can show.** One build's cost at one load varied by a fifth between runs, which is as much as the aim.

**The collapse at 2,000 matches was the ramp.** In 20 s each core had to take in 100 matches a second. The API's thread then had 16% of the core, the replica thread 21%, and the host never finished. The sweep was not among the 45 largest symbols,
and is 0.2% of a sound edge. With 45 s and huge pages, the same load ran on cores that were 78% busy, and missed the bound with a p99 of 134 ms. So a search now takes in 140 matches a second at most, which leaves fd37aaa1's ramp at 20 to 24 s.

Hosts send each other 122 bytes for a match-turn when players follow their passes, in both builds. About 100 of them are the two followers' copies of the record. They were not cut.

## The guided build

An earlier sitting had none of the other changes.

| Three runs, unless fewer are given | fd37aaa1 | c680512f with the XDP code, unused | The same, guided |
|---|---|---|---|
| Sockets, 700 a host | 85, 93, 88 | 80, 91, 83 | 82, in the second round |
| Their replica threads | 11.3, 12.6, 11.1 | 10.8, 11.9, 11.2 | 9.1 |
| Sockets, `--path card`, 1,000 | 62, 66, 60 | | 64, in the second round, under `perf` |
| 9,000 duels with the raw sender: replica threads | 6.4 | 7.5 | 5.7 |
| Raw sender and XDP, 1,600 | | | 46, 46, 43; all held |
| The same on `card`, 1,800, under `perf` | | | 50*, 48*, 42 |

So a profile takes about a quarter off the replica thread, and a tenth off a match-turn on sockets, in single runs. It is trained on `training.toml`, which has real inputs, spectators and a failover, and was judged on `steady.toml`.
The raw sender and XDP are not in the training, since they need privileges.

`dist` now has thin link-time optimisation. The full kind [gave 3%](build.md) without a profile, but takes over four minutes, and the server is now built twice. It was not tried with a profile.

**c680512f costs no more than fd37aaa1,** as far as the first two rows can show. Its log has 6 more bytes in an entry of a hundred rooms. The timelines' functions took about 3.4% of the replica thread against 2.2%, which is 0.1 µs. Nothing was won back.

## Cohorts follow the load

A [cohort](cohorts.md) saves a host's time, and costs its last players theirs. That is a bad trade on a host that is half idle. A cohort may now have one seat for each eight turns a second that its host leads, at least 500, and at most what it had.

| Command p99 in ms, at the load of 480 matches a host | 10 Hz | 30 Hz | 60 Hz |
|---|---|---|---|
| Fixed cohorts, in single runs of 48336d9e | 114 | 43.6 | 25 |
| Now | 107.2, 107.2, 107.2 | 40.7, 40.6, 40.4 | 24.4, 24.4, 24.3 |

The log threads then take 5.5 µs and not 3.5, on a core that is 40% busy. Near capacity they took 3.8 to 4.4 against 3.4 to 4.1, perhaps since groups that began apart need minutes to gather. A story showed that a leader counted a new room's turns
up to 500 ms late, which split the cohorts of a host that was filling fast. That was mended after these runs.

## A match on one edge thread: dropped

A player's `Init` ended with two bytes from its match's id, by which the kernel chose its thread ([the patch](one-thread-a-match.patch)). We guessed that this would halve the replica thread's time, since a turn would go to one thread and not five.

| 4,500 matches on three hosts of 15 edge threads, sharing 12 cores | Processes | Replica threads |
|---|---|---|
| fd37aaa1 | 82, 84, 84 | 15.6, 15.6, 16.0 |
| New, spread | 74, 78, 80 | 11.9, 13.3, 13.4 |
| New, gathered | 71, 75, and 91 under `perf` | 12.3, 13.4, 15.1 |
| Nine hosts of 5 edge threads, one run | 105 | 26.9, which is 3.0 each |

It saved 4%, and nothing on the replica thread. That is too little for a field on the wire that shows an onlooker who plays with whom. A whole group on one thread saved 9% in a prototype, but a host has only a few groups for each thread, so some thread would have twice its share.

## What limits one host

Three replica threads together take 13 µs for each match-turn with 15 edge threads, so one is 75% busy at about 5,800 matches. It was 4,800. With two edge threads and duels it is 13,000, against 11,700. **These are extrapolated: no thread was driven full.**

The difference is mostly not the rooms. In one profile with 15 edge threads, `route`, the close and `apply` together were 19% of the replica thread, and two functions of the kernel's interrupts and wake-ups were 42%.
Each cohort wakes every edge thread, and every edge thread has a connection to every host. Some of that 42% may be players' packets that the rig delivered on the same core, which we did not tell apart.

[Room threads](room-threads.md) were built later. The design at the time, which is **not built,** had two steps:

1. Let a cohort grow with its host's edge threads, which serve it in parallel. That divides the wake-ups, and needs a host to know how many of its players are on gateways.
2. Run one replica and log thread for each five edge threads or so. As separate hosts, that works today: nine hosts brought each replica thread from 4.4 µs to 3.0, for a third more in all, at a load where fixed costs rule. That is 1.5 times and not 3, probably because every host still talks to every edge thread.
   Shards in one process would share their connections, but each has its own log, restart marker and incarnation, so the rules of recovery would have to be argued again.

## Not built, and why

| Idea | Its bound |
|---|---|
| A third replica that only logs | `State::apply` is 9 to 10% of the replica threads, on all three together. A third of that is 0.2 µs. That replica also could not write segments, or take over at once |
| Fewer wake-ups and timers | Waking an edge each 24 ms and not each 7 [showed nothing](full-cores.md). On a nearly full core, all that the kernel did for the edge and replica threads besides packets was 5% of the profile |
| Busy polling | It can save only those same wake-ups, and admission measures processor time, which it would make meaningless |

## What stands in the way

With the raw sender and XDP on `card`, in one profile at 1,800 matches a host, which took 42 µs in the earlier sitting:

| Part | µs | What would cut it |
|---|---|---|
| The kernel sends 5.1 packets | 11.1 | `AF_XDP` with zero copy, which needs a real card |
| Polling the device, and the peers' TCP | 8.5 | A card's own coalescing. A timer is dear on this hypervisor |
| The edge's code, its transport and its cipher | 10.0 | Flatter connections |
| The replica's code | 5.7 | Flatter rooms, or huge pages |
| Syncs, the API and the rest | 7.0 | Larger cohorts, which cost latency |

The kernel's part is about 25 µs, so with none of our code this rig would carry 1.7 times as much. On sockets the kernel has 71%, and 1.2 times would need our own code to take less than half of what it does.
