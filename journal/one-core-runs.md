# The runs on one-core machines

*Partly overtaken. The league now runs on two cores a machine: see [thousand-machines.md](thousand-machines.md).*

This was the report on the league until it moved to [two cores a machine](../docs/league.md). It describes the code of its time.

The goal of P20 (league scale) is 300,000 matches on 1,000 one-core machines. **That goal has not been reached.** One
core cannot carry its share of that load, which `workloads/league.toml` describes, so we did not make the run on 1,000
machines. This page reports the runs that we did make, on up to 100 one-core virtual machines.

- At full load, 100 machines had 30,000 matches and 160,000 clients. They gave no wrong answer, but they were far too
  slow.
- **A machine can carry about 35% of its share.** At that load, 50 and 100 machines met the bounds on latency and
  failover through every fault. But some turns were late, which broke P10 (keeps the rate) and P12 (no missed deadlines
  elsewhere), because network paths between these machines stall for up to a second.
- A follower now [relays turns](second-path.md) around such a stall. **With that, 20 machines held every
  promise and bound. It has not been run on 100.**

## The set-up

Each machine ran one host and its share of the bots. **Bots connected to the edge on their own machine,** each over its
own TCP socket and with its own simulation. A match's replicas were on three machines, and its players on several. Peer
connections were not encrypted.

The machines' network is a tunnel that runs on the same core as everything else. Their processors differ in speed by up
to a factor of two.

In the tables, each column is one run and links to its report. Times are in milliseconds. "CPU from outside" is a
machine's processor use as its hypervisor saw it, and "busy from inside" is what the machine saw itself.
A player-minute is smooth if it had no disconnect and no gap of over 250 ms between turns.
[guarantees.md](../docs/guarantees.md) explains each promise.

## The latest runs

All of these used cells of five hosts. In each, every promise about turns and inputs held (P2 to P7), and so did P9
(never faster), P13 (late joiners catch up), P14 (same hash), P15 (only attested snapshots) and P18 (nothing saved is
lost). In the runs with faults, P8 (failover within 2 s) held too.

| Machines | [10](../benchmark-results/10-machines-full-load-run-3.json) | [20](../benchmark-results/20-machines-35-percent-load.json) | [50](../benchmark-results/50-machines-35-percent-load.json) | [100](../benchmark-results/100-machines-half-load-cells-of-5.json) |
|---|---|---|---|---|
| Commit | 8b41091, with logging, and one cell's TCP retuned | a69a8c2, with the second path | 56ce194 | 462772f |
| Load on each machine | full | 35% | 35% | 50% |
| Seconds, and faults | 100, no | 300, yes | 300, yes | 300, yes |
| Matches | 3,000 | 2,100 | 5,251 | 15,000 |
| Players and spectators | 16,500 | 9,366 | 26,592 | 80,518 |
| CPU from outside: median, worst | 67, 93% | 43, 61% | 35 to 37, 69% | 75 to 82, 100% |
| Busy from inside: median, worst | 53, 91% | 31, 40% | 25, 47% | 59, 96% |
| Command p99 (bound 130) | **214** | 117 | 117 | **266** |
| The same: median machine, worst | 120, 338 | 117, 118 | 117, 120 | 129, 3,315 |
| Longest failover gap (bound 2,000) | | 389 | 1,072 | 498 |
| Longest gap in the worst match | 947 | 389 | 1,824 | 7,199 |
| Smooth player-minutes | 89.8% | 95.2% | 91.6% | 84.9% |
| Clients dropped | 0 | 0 | 0 | 0 |
| Bots on failed machines, left out | | 2,371 | 2,999 | 4,283 |
| Violations | 28 | 0 | 13 | 10 |
| Promises broken | P10 (rate) | none | P10 (rate), P12 (other rooms) | P10 (rate) |

The run on 20 machines ended with one power cut instead of two. Nothing watched the network during it, so it may simply
have met no long stall, and it does not prove that relaying cures them. `scripts/stall-paths` proves that, by making
stalls of its own on one machine.

![Four failovers of under 400 ms, and nothing else](../benchmark-results/20-machines-35-percent-load.turn-gaps.svg)

In the other runs, turns were late for two reasons.

- **Some machines were slow.** The same load cost the slowest of the ten machines 2.4 times what it cost the fastest. Nine
  of them held the bound at full load, and the tenth set the p99. Of the hundred machines, half held the bound, and the
  worst were denied their processor for a fifth of the time.
- **Some paths stalled.** During the run on 50, twenty of the machines also pinged the others in their cell over UDP, from
  a real-time thread. In 370 s that found 16 silences of 240 to 1,040 ms on single paths, although no packet was lost and
  no fault had been injected there. Apart from failovers, the sampled matches had five long waits. Three of them fall in
  those silences. The other two do not, and were not traced. At that time a turn had only one path from its leader to an
  edge, so any silence of over 250 ms on that path broke P10 (keeps the rate).

These two plots show the run on 50 machines at 35% load. The first is the time from command to turn, and the second is
the longest gap between turns in each second.

![Level at about 117 ms](../benchmark-results/50-machines-35-percent-load.command-latency.svg)
![Gaps of up to 1.8 s](../benchmark-results/50-machines-35-percent-load.turn-gaps.svg)

This is the time from command to turn on 100 machines at 50% load:

![Well over the bound](../benchmark-results/100-machines-half-load-cells-of-5.command-latency.svg)

## Earlier runs

| | [10](../benchmark-results/10-machines-full-load-run-1.json) | [10, again](../benchmark-results/10-machines-full-load-run-2.json) | [100](../benchmark-results/100-machines-full-load.json) | [100](../benchmark-results/100-machines-half-load-cells-of-10.json) | [100](../benchmark-results/100-machines-35-percent-load-run-1.json) | [100](../benchmark-results/100-machines-35-percent-load-run-2.json) |
|---|---|---|---|---|---|---|
| Load on each machine | full | full | full | 50% | 35% | 35% |
| Hosts in a cell | 10 | 10 | 10 | 10 | 5 | 5 |
| Seconds, and faults | 100, no | 90, no | 300, yes | 300, yes | 300, yes | 300, yes |
| Matches | 3,000 | 3,000 | 29,990 | 15,000 | 10,500 | 10,500 |
| Players and spectators | 16,499 | 16,322 | 159,919 | 80,607 | 56,543 | 56,543 |
| CPU from outside, median machine | 69% | | 92 to 99% | 77 to 81% | 54% | 63% |
| Busy from inside: median, worst | 58, 83% | 58, 97% | 85, 100% | 58, 94% | 38, 67% | 42, 73% |
| Command p99 (bound 130) | 123 | **220** | **886** | **222** | 120 | 121 |
| The same, on the worst machine | 143 | 485 | 139,674 | 741 | 294 | 174 |
| Longest failover gap (bound 2,000) | | | **243,303** | 682 | 386 | 669 |
| Longest gap in the worst match | 604 | 603 | 244,134 | 1,130 | 1,100 | 1,173 |
| Smooth player-minutes | 96.5% | 89.2% | 45.5% | 91.8% | 96.5% | 97.3% |
| Clients dropped | 0 | 0 | **53** | 0 | 0 | 0 |
| Bots on failed machines, left out | | | 8,393 | 4,182 | 2,986 | 2,986 |
| Violations | 2 | 57 | 10,806 | 13,201 | 15,298 | 4 |
| Promises broken | P10 | P10, P13 | P7 to P10, P12, P13 | P9, P10, P12 | P9 | P10, P12 |

Every run held the promises that a turn is never wrong or lost: P2 to P6, P14 (same hash), P15 (only attested snapshots)
and P18 (nothing saved is lost). The promises that broke are all about time: P7 (refusals only in failover), P8 (failover
within 2 s), P9 (never faster), P10 (keeps the rate), P12 (no missed deadlines elsewhere) and P13 (late joiners catch up).

P9 broke for two reasons. A leader's clock ran fast, and the machines' wall clocks were further apart than the records
said. Both were put right at `ded984b`, which the last column ran; the columns beside it ran `76c1c96`. The last column's
four violations are single waits of 0.5 to 0.8 s, which were not traced.

The runs with faults had these, in this order:

1. One machine lost power, and came back after 20 s.
2. One was silently cut off for 20 s.
3. One was frozen for 20 s.
4. etcd was stopped for good. That interrupted no match.
5. Two machines in different cells lost power at once, and never came back.

This is the time from command to turn on ten machines at full load:

![Level at about 120 ms](../benchmark-results/10-machines-full-load-run-1.command-latency.svg)

This is the same on 100 machines at full load:

![Several hundred milliseconds throughout](../benchmark-results/100-machines-full-load.command-latency.svg)

**The bottleneck** is delivery to the bots. Each machine carries 17,000 turns a second to its bots, and pays for both ends
of those connections and for the network's tunnel, which is too much for the slower machines. Replication is about a tenth
of the work. [small-machines.md](small-machines.md) describes the tuning, and what we know of why a
machine is busier in a run of 100 than in a run of 10.

## A large host dies

In this test an 8-core virtual machine that led 3,144 rooms was cut off and lost its power. Its 20,471 clients were on
other machines and used UDP. They were [all playing again within 1.39 s](../benchmark-results/large-host-power-loss-run-2.json).
The [first try](../benchmark-results/large-host-power-loss-run-1.json) took 3.8 s.
[failover.md](failover.md) says why, and also reports real power cuts and partitions on six hosts.

## What these runs do not show

- They show nothing about 1,000 machines or 300,000 matches.
- No hour-long match was played from its start. Old matches were created with their earlier turns already recorded.
- They do not include the cost of players on a real network, of TLS, or of a shared archive.
- They do not show what the servers would carry if the bots ran on other machines.

## Repeating the runs

Follow [deploy/league/README.md](../deploy/league/README.md). For the run on 50 machines, the commands on machine K are:

```sh
export ETCD=http://REGISTRY:2379 LOAD=0.35 TRANSPORT=tcp PLAINTEXT=1 ROAMING_PERCENT=0
deploy/league/host addresses $K --upstream-batch-us 11000 &
deploy/league/shard addresses $K $START results --ramp-s 70 --tick-ms 4 --failing 3,8,12,17,37
```

The earlier runs at full load set `--rooms-per-group` to 200 on ten machines, and to 160 on a hundred.

The results are small enough to collect from every machine. In the earlier run at 35% load, a shard's totals took 31 KB
on average, and the histories of the sampled matches took about 12 MB in all.
