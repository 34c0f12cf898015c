# Past measurements

*Partly overtaken. The data path has since been rebuilt: see [fan-out.md](fan-out.md) and [replica-cost.md](replica-cost.md). [docs/performance.md](../docs/performance.md) has the present figures.*

These runs were made before the data path was rebuilt. [docs/performance.md](../docs/performance.md) has the present figures.

The unit of cost is the **match-turn**: one turn of one five-player match, saved on three replicas and sent to
its players. A match-turn takes about **70 µs** of processor time, so one core has the throughput for about
1,400 matches at ten turns a second.

The measure of latency is the time from a player's command until that player receives it in a turn. That is
113 ms at the 99th percentile (p99), of which 100 ms is the wait for the turn to close.

| Target | Result | Verdict |
|---|---|---|
| TCP costs at most 1.3 times what a bare relay does | 1.6 times | **Missed** |
| UDP costs at most 1.3 times, and ideally less than the relay | 1.6 times; 1.3 with groups of 250 | **Missed** |
| Command p99 is within 250 ms at 1% loss, and 350 ms at 5% | 210 and 214 ms over UDP | Met |
| A match costs the same from 1,000 to 12,000 matches | 78 to 88 µs | Met, but **one of two runs at 12,000 broke promises** |
| For 70 minutes no promise breaks, and memory and disk stay level | Both held | Met, at half the planned size |
| Memory is at most 64 KB a replica plus 16 KB a connection | 29 to 91% of that sum | Met as a sum |

Unless a section says otherwise, its figures come from commit `b312d45` playing `workloads/steady.toml`, with the
servers and the bots on one otherwise idle virtual machine (32 vCPUs, AMD EPYC). Repeating a run changes its
result by about 8%, and changing the machine does so by more. These costs include some work that real servers
would not do, because on loopback the sender also pays for the receiver's half of the kernel.

A *violation* below is a broken [promise](../docs/guarantees.md) that the load tester counted. A *bound* is a limit on
latency that the workload sets for itself.

## At peak load

In the bursts, a machine with 3,000 matches and 20,000 clients loses its power beside 62,000 other clients, and returns 25 s later. Servers
and bots share one virtual machine, with 16 cores each. Old and new ran in turn, at full size and full length. Times are in milliseconds.

| Run | Commit | Gap p99 (bound 300) | Bystanders' gap (250) | Their command p99 (130) | Join p99 (2,000) | µs a match-turn | Promises broken |
|---|---|---|---|---|---|---|---|
| `burst-udp.toml` | f82fbe6 | 32,704; 5,216; 2,952 | 47,395; 713; 396 | 9,421; 437; 270 | 84,378; 4,275; 3,827 | 139, 117, 100 | P7, P8 and P10 in each |
| `burst-udp.toml` | cc4a88c | 250; 296; 273 | 198; 240; 171 | **146; 190; 138** | 1,318; 1,299; 1,152 | 97, 100, 93 | None |
| `burst-tls.toml` | cc4a88c | **724; 2,432; 1,832** | **255; 2,379; 1,921** | **232; 411; 398** | 1,734; **6,221; 5,107** | 125, 129, 131 | **P8 and P10 in each, P12 in two** |

**Over UDP every promise held in these runs, but bystanders' commands are later than their bound** for about half a second. The second run also had
one gap of 524 ms, against a bound of 500.

**It needs nearly all of a slower machine.** At 3dd748f a match-turn cost 109 to 115 µs there, and four runs had 3, 68, no and no violations of P10.
In the second, the bots themselves stalled for 2 s. The violations that we read in the first came as the run ended, when the load tester
[stalled its own recorded bots](instruments.md#a-stampede-at-the-end). The gap's p99 was 260 to 290 ms.

**Promises break when the machine's cores wait for real ones.** Nine later runs, on two machines of this kind, are in that order here. Three are of 1a35a24, whose servers differ little.

| Waited, s | 6 | 7 | 21 | 24 | 77 | 117 | 215 | 342 | 371 |
|---|---|---|---|---|---|---|---|---|---|
| Commit | 54fb2d7 | 1a35a24 | 233610c | 233610c | 1a35a24 | 54fb2d7 | 233610c | 54fb2d7 | 1a35a24 |
| Gap p99 (bound 300) | 327 | 384 | 394 | 306 | 262 | 2,632 | 540 | 854 | 332 |
| Bystanders' command p99 (130) | 180 | 200 | 226 | 190 | 180 | 380 | 334 | 244 | 232 |
| Violations | 0 | 0 | **1** | 0 | **8** | **13,943** | **640** | **1,063** | **392** |

Eight of them missed the bound on the gap, and all missed that on bystanders. The violations that we read were of P8, P10 and P12. The runs at 54fb2d7 also timed each thread's passes. In the worst of them, threads
of servers and bots alike were held up for as much as 10 s at once, mostly off the processor. We suspect the machine's host, and have not proved it.

**Over TLS the full load does not fit these machines.** The bots alone need 15 of their 16 cores before any fault, and run seconds late. Of 12 full-size runs,
one held every promise. The others broke P7, P8, P10, P12 or P13, with gaps of up to 52 s. At 0.6 of the size, with 12,200 clients on the dead
machine, both sides have room. Old and new ran in turn, with and without standbys:

| `burst-tls.toml --scale 0.6` | Commit | Gap p99 | Bystanders' gap | Their command p99 | Join p99 | Promises broken |
|---|---|---|---|---|---|---|
| With standbys | f82fbe6 | 432; 678; 762 | 211; 200; 159 | 144; 150; 128 | 3,917; 4,006; 4,006 | P10 in each |
| With standbys | c55de41 | 242; 264; 241 | 139; 246; 140 | 120; **186**; 122 | 1,450; 1,254; 1,414 | None |
| Without | f82fbe6 | 1,044; 1,292; 1,100 | 195; 239; 232 | 138; 174; 156 | 3,930; 3,955; 3,955 | None |
| Without | c55de41 | 912; 890; 1,064 | 155; 172; 182 | 126; 132; 142 | 1,210; 1,405; 1,347 | None |

In `steady.toml`, new code costs what f82fbe6 did, within the noise. Over UDP a match-turn took 62, 76 and 64 µs against 62, 88 and 67, and over TLS 81, 111 and 81
against 75, 104 and 85. In the second round, both broke P10 over TLS.

[One whole run](../benchmark-results/acceptance-35b17e1.md) of `scripts/acceptance`, on another machine, was worse:

- Its UDP burst broke P10 140 times. The cases that we read were spectators late in the run, with gaps of up to 763 ms. The load tester's stall at the end may explain them.
- Its TLS burst was over capacity from the start, and had gaps of 30 s. Other work took about two cores during part of it.
- Without standbys, all 20,000 clients were back in 1.7 s over UDP, and in 1.2 s in a cell of three hosts. Over TLS they took 2.3 s, which breaks P8.
- A host's return cost other machines' players at most 175 ms, and its own 465. It was 79% busy, and not the 70% intended.

At ffafd13, 98% of commands were in time at 1.4 times a cell's capacity in packets, and 97% in processor time. Both were normal again within a second. A host's return at 74% busy cost no gap
over 152 ms. Without standbys, 20,000 TLS clients took 2.4 s to return on a machine that was nearly full, and that run broke P8, P10 and P12.

Between separate VMs, three four-core hosts with one edge thread each served UDP players over a path of 80 ms, with 20 ms of jitter and 1% loss.
One host was cut off for 20 s. With 16,000 players, the gap's p99 was 347 ms. Offered 28,000, the cell stopped by itself, at 16,855 in one run and at 22,050 in
another on other VMs. **The gap's p99 was then 386 and 403 ms, which misses the aim of 350.** [journal/admission.md](admission.md) says what the checker made of those runs.

On that path, with 990 players on each transport for four minutes, 99.4% of minutes were smooth over UDP, 85.2% over WebSocket and **84.2% over TLS, where the aim is 85%.**
One TLS player and one WebSocket player each waited 0.6 s for a turn in the match's first ten seconds, which the checker counts against P10. At 5% loss,
92.8% of UDP minutes were smooth, and every promise held.

## Bytes, and the cost of an hour

A turn sent to one player over `udp` takes **115 bytes** on a clean path of 80 ms and **243** at 1% loss, with IP
headers and the standby connection. Before [redundancy followed a path's losses](bytes.md), it took 250 and
457 in a simulation. At 5 cents a GB, 1,000 five-player matches on clean paths cost about $1 an hour in bytes, and 300,000 about $300.

Cores cost less than that. By the rule of that time, 1,000 matches need about 1.5 cores, which at 4 cents a core-hour
is 6 cents an hour. The league's 300,000 need about $18 an hour. Both prices are assumptions, and not quotes.

**Processor time has not fallen.** With standbys and heartbeats, a match-turn over `udp` costs about 1.1 times what it did at
`a3b3c74`, and 1.3 times what a bare relay does behind a veth pair. The targets were 0.7 and 0.8.
[Cohorts](cohorts.md) have since saved about 5%. To repeat the comparison, run `sudo scripts/wire udp` and
`sudo scripts/wire relay`. The sections below were measured before standbys.

## Beside the alternatives

Every server here does the same work: ten turns a second for rooms of five players, each of whom sends 2.5 inputs
of 24 bytes a second. The servers took turns, in three rounds of 15 s in one sitting. The table shows every run,
and counts every server process.

| Server | Replicas | Rooms | µs a match-turn | Median against the relay | Command p99, ms | Memory, MB |
|---|---|---|---|---|---|---|
| Bare TCP relay | none | 1,250 | 40.8, 43.0, 43.8 | 1 | 99 | 3 |
| Ironfield's baseline (`df3707c`), TCP | 3, synced | 1,250 | 64.5, 68.6, 70.0 | 1.60 | 114 | 136 to 150 |
| **Ironfield, TCP** | 3, synced | 1,250 | 68.9, 70.0, 74.1 | 1.63 | 112 to 113 | 150 to 160 |
| **Ironfield, `udp`** (encrypted) | 3, synced | 1,250 | 62.2, 69.9, 70.9 | 1.63 | 111 to 113 | 178 to 183 |
| Ironfield, TCP, groups of 250 | 3, synced | 1,250 | 61.3, 64.2, 67.1 | 1.49 | 116 to 120 | 161 to 167 |
| Ironfield, `udp`, groups of 250 | 3, synced | 1,250 | 54.4, 56.5, 60.6 | 1.31 | 115 to 119 | 185 to 193 |
| Colyseus 0.18 | none | 500 | 108.5, 110.5, 121.6 | 2.6 | 99 to 100 | 181 to 184 |
| NATS JetStream 2.9.10 | 3, not synced | 1,200 | 240.1, 240.2, 244.1 | 5.6 | 102, 102, 5,393 | 579 to 780 |

- **Tuning has not made Ironfield cheaper than its first version,** which the table calls the baseline.
  [journal/cpu.md](cpu.md) lists what was tried. Later work on reconnect bursts made this load cost up
  to 6% more processor time and 16% more memory, and took 3 ms off the p99. [After that](tls.md), a
  match-turn cost 61 to 66 µs at 3,000 matches, and 67 to 75 µs over TLS.
- The relay is one thread that writes each turn once to each socket, with no disk and no checks.
- Colyseus passed raw bytes over WebSockets, on one core. JetStream ran on four cores, as three servers with three
  file streams and an unreplicated process that closed the turns. Both ran near their limits, where their cost for
  each turn is lowest.
- The alternatives were driven by a different load generator, which is not in this repository. Ours adds up to
  2 ms at each end.
- JetStream's p99 of 5 s came in a round in which the machine itself was short of processor time.
- At an earlier commit, on an 8-core virtual machine, the relay cost 35.1 µs. Ironfield cost 48 to 52 µs over TCP,
  or 43 µs with groups of 250.

## Latency against load

![Latency is level up to 4,000 matches, and passes its bound before 5,000](latency.svg)

These runs used three hosts with `--threads 2`, which gives each host one edge thread. That thread is the
bottleneck. Each column is one run of 10 s.

| Matches | 1,000 | 2,000 | 3,000 | 4,000 | 4,500 | 5,000 | 6,000 |
|---|---|---|---|---|---|---|---|
| TCP: p99, ms | 112 | 115 | 117 | 123 | | **152** | **295** |
| TCP: µs a match-turn | 60 | 60 | 64 | 68 | | 70 | 65 |
| `udp`: p99, ms | | | 113 | | 117 | | **257** |
| `udp`: µs a match-turn | | | 56 | | 62 | | 60 |

The bold figures miss the bound of 130 ms. None of these runs broke a promise.

**At 30 turns a second,** 1,000 matches over TCP cost 64 µs a match-turn. Commands took 28 ms at the median, 48 ms
at p99 and 52 ms at p99.9, and every bound held. So three times the turn rate costs three times the processor time.

## From 1,000 to 12,000 matches

These runs used TCP and four hosts with `--threads 4`, so that no process needed 20,000 file descriptors. Each row
is one run of 10 s. The twelve edge threads cost more than the three above, probably because each finds fewer
packets to handle when it wakes.

| Matches | µs a match-turn | Command p50, p99, ms | Memory, MB | Violations |
|---|---|---|---|---|
| 1,000 | 87.9 | 61, 111 | 146 | 0 |
| 3,000 | 81.8 | 61, 112 | 312 | 0 |
| 6,000 | 77.9 | 61, 111 | 587 | 0 |
| 12,000 | 81.9 | 68, 123 | 1,189 | **5** |

**The run at 12,000 matches failed.** It held the bounds on latency and pace, but it counted five violations, and we
did not record which promises they broke. Servers and bots kept 21 cores busy. During that round the virtual
machine's cores waited 25 s in all for physical ones, against half a second or less in the other rounds. That
suggests stalls, which would break P10 (keeps the rate), but it does not prove them.

One later run of 20 s had no violation. It was made at `ded984b` on another machine of the same kind, and gave
70 µs a match-turn, a p99 of 114 ms and 1,394 MB.

## Memory

The table shows the resident memory of all three hosts together, in runs of 130 s, which is long enough for several
log compactions. It does not count the kernel's socket buffers. "KB a match" is what each match adds to the 59 MB of
a cluster with 30 matches; in the second row, it is what each adds to the first row.

| Matches | Players | Transport | MB | KB a match | Allowed: 3 × 64 + 16 a player |
|---|---|---|---|---|---|
| 1,000 | 2 | TCP | 147 | 91 | 224 |
| 2,000 | 2 | TCP | 212 | 65 | 224 |
| 1,000 | 8 | TCP | 275 | 223 | 320 |
| 1,000 | 8 | `udp` | 311 | 260 | 320 |
| 1,000 | 8 | TLS | 342 | 292 | 320 |

That works out at about 8 KB for each replica, and **21 KB for each player** over TCP, 26 KB over UDP and 30 KB over
TLS. A player thus costs more than the target of 16 KB for a connection. But the figure includes the player's recent
inputs on all three replicas, and we did not measure a connection apart from those.

These runs shared their cores with other work. The three runs with eight players missed the bound on p99, and had
12, 31 and 13 violations, whose kinds we did not record. To find the cause, we repeated the TCP run on quiet cores.
It then had no violation, held every bound, and used the same 275 MB.

## On a bad connection

Three hosts ran on one virtual machine, and 150 bots played 30 matches on another. The path between them had an MTU
of 1500, an 80 ms round trip, up to 20 ms of jitter, and packet loss in each direction. Each row is one run of 60 s,
at commit `80164ce`. Each run had about 22,560 inputs, and all of them were delivered. A player-minute is smooth
if it had no disconnect and no gap of over 250 ms between turns.

| Loss | Transport | Command p50, p99, p99.9, ms | Target for p99 | Smooth player-minutes | Longest gap, ms |
|---|---|---|---|---|---|
| 1% | **udp** | 159, **210**, 220 | 250 | 99.3% | 296 |
| 1% | TCP | 160, 396, 640 | | 0% | 724 |
| 5% | **udp** | 159, **214**, 382 | 350 | 99.3% | 299 |
| 5% | TCP | 171, 694, 1,021 | | 0% | 1,060 |

In both runs TCP also overran the 250 ms of P10 (keeps the rate). The added network delay was not declared in those
runs' records, so the checker made no allowance for it.

## A run of 70 minutes

This run played `evening.toml` at half its size, in real time, on one 8-core virtual machine at `80164ce`. It kept
1,500 matches going, replacing each one as it ended, while 3,000 spectators arrived throughout. It was
[run once](../benchmark-results/1-machine-long-run.json).

**Every promise and every bound held,** and there was no unplanned election. All 70,114,482 inputs arrived, the p99
was 111 ms, no player saw a stall, and 4,226 replays were checked.

    ironfield league workloads/evening.toml --out out --scale 0.5 --set duration_s=4200 \
        --set 'spectators.0.join_s=[0,4100]' --set spectators.0.count=6000

| Minute | 1 | 10 | 20 | 30 | 40 | 50 | 59 | 63 | 66 | 70 |
|---|---|---|---|---|---|---|---|---|---|---|
| Memory of five hosts, MB | 2,290 | 2,372 | 2,393 | 2,442 | 2,459 | 2,479 | 2,494 | 2,485 | 2,491 | 2,494 |
| Logs and segments, MB | 1,322 | 2,417 | 3,631 | 4,849 | 6,068 | 7,270 | 8,277 | 7,676 | 7,637 | 7,744 |

Disk use grows for as long as the longest match lasts, because a segment is kept until the last of its matches is
archived. After that it stayed level, for the ten minutes that were left.

Memory is level but high. It reaches that level while the workload's old matches are loaded and replayed at the
start. It is probably the caches and memory that the allocator kept, but we did not profile it.

## Repeating these figures

    cargo build --release
    scripts/bench seconds=15,matches=1250{,\,rooms-per-group=250},transport={tcp,udp}
    scripts/bench seconds=10,matches={1000,2000,3000,4000,5000,6000}
    scripts/bench seconds=10,transport=udp,matches={3000,4500,6000} seconds=10,matches=1000,hz=30
    scripts/bench seconds=10,hosts=4,threads=4,matches={1000,3000,6000,12000}
    scripts/bench seconds=130,matches={30,1000,2000},'players={2=1.0}'
    scripts/bench seconds=130,matches=1000,'players={8=1.0}',transport={tcp,udp,tls}

To measure the baseline, build commit `df3707c` in another folder, and set `IRONFIELD` to the path of its binary. To
put the bots and the hosts on separate machines, see [deploy/league](../deploy/league/README.md).
