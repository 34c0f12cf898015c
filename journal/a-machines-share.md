# What a small machine's share of the league costs

**The problem.** In [the dress rehearsal](dress-rehearsal.md), a two-core machine's share cost its host 0.42 cores and its bots 0.30. The run on 500 had taken 0.31 and 0.18, and nobody knew why.

**The result.** This build costs a tenth more than fd37aaa1, its bots a sixth more, and it sends a third more packets between machines. The rest of the difference did not show on one machine.
No single waste was large. A build that is guided by a profile wins the tenth back, and nothing else was kept.

## Method

One cell of five ran in network namespaces with the scripts of `deploy/league`, etcd and a store: 300 matches and about 1,500 clients for each host. The machine was full of other work, and had no hardware counters.
So two cells always ran side by side, and only figures of one pair should be compared. Each figure is a host's mean over 10 s, from `schedstat`, `perf` and a packet socket on one host's link. Data was in memory, and there was no tunnel.

## Old and new

| One pair | fd37aaa1 | 0b6e0ff8 | Why |
|---|---|---|---|
| The host, ms a second | 371 | 407 | |
| Its edge thread; of that, in user mode | 215; 49 | 249; 79 | Lean turns and their cipher are about 14 in the profile. The rest is spread thinly |
| Its replica thread | 108 | 117 | It woke 817 times a second, against 697 |
| Its log thread | 11 | 13 | 117 syncs a second, against 106 |
| Its live copies | | 2 | |
| The bots; of that, in user mode | 213; 115 | 249; 138 | Rebuilding lean turns, and a second socket |
| Packets a second on loopback | 18,700 | 18,700 | |
| Packets a second to other machines | 3,050 | 4,220 | |
| UDP | 1,560 | 2,520 | Standbys are about 850, by their count: a ping, its answer and an acknowledgement every 5 s |
| TCP with data, between hosts and edges | 910 | 1,070 | About 590 are the edge's batches of inputs |
| TCP's acknowledgements of those | 470 | 540 | Linux already acknowledges only every second packet |
| To the store | | 22 | |

The standbys of a cell's own bots exist only since the bots know other edges. Beats ride on pings, and neither they nor balancing showed in the profile.
**Wrong guess: smaller cohorts.** A host leads three or four groups here, and the old build had hardly gathered them either.

## Each change

| Change, one pair each unless more are given | Host, ms a second | Bots | Packets between machines | Verdict |
|---|---|---|---|---|
| A guided build with bots, trained on `training.toml`; three pairs | 376, 393, 380 → 337, 350, 348 | 235, 243, 232 → 216, 221, 213 | The same | Worth its build. The third had a profile that was six commits old |
| `--upstream-batch-us 14000` | 386 → 344 | 232 → 224 | 4,240 → 3,730 | Not the default: it delays every input whose leader is elsewhere |
| `MIMALLOC_ALLOW_THP=2` | 380 → 360 | 242 → 223 | The same | Still off, [as before](room-threads.md) |
| Early inputs wait for a later batch | 415 → 405 | The same | 240 fewer over TCP | Dropped |

The second and third were tried together on 20 two-core machines, once. The host took 0.372 cores against 0.394, and the median machine's p99 was 143 ms against 141.

**Early inputs** ([the patch](a-machines-share.patch)). An edge knows when a match's next turn is due, so an input that is over 25 ms early could wait four times as long for its batch, at no cost in latency.
We hoped for half as many writes, and got a quarter fewer. A host has four cohorts, so one of them is nearly always about to close. That is 3% of a host, and only where players do not dial their leader's machine, as real ones do.

The patch changes the timing of every simulation, and two of the simulator's 220 tests then failed. Neither seems to be its fault, and **neither is mended**:

- `a_match_of_which_no_disk_had_a_trace_is_ended_and_archived_once_its_hosts_are_back`, at step 2. The three hosts that were accepted as lost also had the key group, so the cell began a new one, and a create that was being retried made a second match.
  No disk had the key, but the oracle excuses only a force-close, and so do the guarantee's words. Without the patch, 160 seeds of that script did not meet it. The patch's second part would excuse it, and has not been run against that seed.
- `no_player_waits_long_at_a_leader_whose_paths_lose_packets`, at seed 110. A timeline had a stall of 2.4 s in which 24 turns were closed and received. It was not traced.

## Not built

| Idea | Its bound |
|---|---|
| A standby's answer needs no acknowledgement | 7% of the packets between machines here, and 2% of a full core. Both ends of the transport would have to agree |
| A host tells its edges when it will close, so that they write once for each cohort | 40 writes a second to each host instead of 150, so somewhat more than the longer batch gains. An edge that is starved at that moment would make a whole period's inputs late |
| The SDK reads a socket once and not twice | The second read finds everything in the cache. We guess 2% of the bots |

## Matches on a core, once more

One profile of 0b6e0ff8's release build, at 700 matches on each pinned core of the same busy machine, found [what the earlier ones had](where-the-time-goes.md#a-match-turn-on-a-full-core).
The edge thread had 58% of the samples. 17% were the one instruction that interrupts the bots' cores, and the largest function of ours had 1.2%. The run itself broke P10, since its bots were seconds late.

Our own code is about 23 of a match-turn's 103 µs on sockets, and 1.2 times the matches means 17 fewer. Huge pages would give about 6, and the standbys' acknowledgements about 2. We know of nothing else, so nothing was built.
One idea is untried. Cohorts reserve 80% of the period, so on a core that is over 80% busy, those that lie side by side queue behind each other. A larger share might lower the p99 there.
