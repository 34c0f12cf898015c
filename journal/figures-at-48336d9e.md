# The figures before the last measurement

These were in [the manual](../docs/performance.md) until all of its figures were taken from one commit.

Unless a section says otherwise, three hosts play `workloads/steady.toml` at ten turns a second, with default settings and standbys.
Their bots are behind a veth pair, on other cores of one virtual machine (32 vCPUs, AMD EPYC). No real network card was tried.
The figures are of 48336d9e. Runs differ by up to a fifth. The journal has [earlier runs](past-measurements.md).

## Cost

With 1,250 matches. Time and memory are those of all three hosts, without the kernel's socket buffers. Bytes include IP headers.

| | µs a match-turn, three runs | d10dfc9b | Ratio | Aim | KB a match (d10dfc9b) | Bytes a player-turn |
|---|---|---|---|---|---|---|
| UDP | 64, 62, 62 | 77, 74, 74 | 0.84 | 0.5 | 127 (146) | 100 |
| UDP with [the raw sender](../docs/datagram.md#the-raw-sender) | 37, 34, 40 | 77, 74, 74 | 0.49 | 0.25 | 139 (146) | 100 |
| TLS | 83, 75, 79 | 96, 93, 96 | 0.82 | 0.6 | 141 (200) | 137 |
| WebSocket | 80, 82, 77 | 103, 99, 102 | 0.79 | 0.6 | 133 (218) | 141 |
| A bare TCP relay, with no replicas, disk or encryption | 54, 57, 60 | | | | | |

**Every aim is missed.** [Most of the time that is left](full-cores.md) is the kernel's work for each packet, which this hypervisor makes dear.
On real inputs, mixed rates and crowded matches, [an earlier build](comparison.md#two-sittings) had ratios up to a quarter worse than on steady traffic.
With 80,000 UDP connections on six hosts, [two later runs](late-at-peak.md) took 76 and 77 µs, had a command p99 of 110 ms, and broke no promise.

At 5 cents a GB, 1,000 matches over UDP cost about $1 an hour in bytes, which is far more than their cores cost. A path that
loses 1% of its packets is sent [about twice the bytes](bytes.md).

## Matches on a core

Each host has one core, which takes its interrupts too, and admission is off. The capacity is the most matches for each host at which
every promise holds, and command p99 is within 130 ms. It is found to within 8%.

| | Matches, three searches | d10dfc9b | Ratio | Aim |
|---|---|---|---|---|
| UDP | 950, 950, 879 | 675, 625, 655 | **1.45** | 1.8 |
| UDP with the raw sender | 1,332, 1,233, at least 1,331 | 675, 625, 655 | **2.0** | 3 |
| TLS | 606, 654, 561 | 338, 398, at least 398 | 1.5 | 1.5 |

The new build's third search ran minutes later, on another such machine. At half of the UDP figure, command p99 is **114** ms at 10 turns a second, **43.6** ms at 30 and 25 ms at 60, in one run each. The aim is one period and 10 ms. `--cohort-seats 0` [meets it](late-at-peak.md#at-half-of-the-capacity), for 9 to 24% more processor time.

With admission on, three such hosts should stop within a fifth of the capacity of two. They stopped at **0.76** of it over UDP, 0.88 with the raw sender and 1.12 over TLS.

## At peak load

In the bursts, a machine with 3,000 matches and 20,000 clients loses its power beside 62,000 other clients. Servers and bots have 16 cores each.
This is one run of each row of `scripts/acceptance`, in milliseconds, with bounds in brackets: [the bursts](traced-bursts.md) at f2328657, and [the rest](peak-load.md) at 5f75b7e2. `burst-udp` gives the range of that run and [two at d31d3262](traced-bursts.md#old-and-new-in-turn). **Two bursts miss.**

| Row | Longest gap | Command p99 | Promises broken |
|---|---|---|---|
| `burst-udp` | 288 to 451 (500); p99 273 to **349** (300) | Bystanders' **170 to 230** (130) | **P10**, in one run of three |
| `burst-tls` | 394 (1,000); p99 **359** (300) | Bystanders' **242** (130) | None |
| `cold-udp`, `cold-tls`, `cold-three`: no standbys | 1,472, 1,533, 1,144 (2,000) | Bystanders' 244, 270, 218 | None |
| `zone`: a full cell loses one of three | 225 (500) | 112 | None |
| `regions`: one of three, 70 ms apart | 659 (700) | 252 | None |
| `teams`: 2,000 matches of 10 seats at 30 Hz lose a host | 220 (500) | 44 (63) | None |
| `action`: 100 of 32 at 60 Hz | 152 (500) | 30 (47) | None |
| `armies`: 20 of 160 at 30 Hz | 179 (500) | 48 (63) | None |

## On a bad connection

150 bots played for 60 s between two virtual machines, over a path with an 80 ms round trip, up to 20 ms of jitter, and loss each way. Each row is one run,
at 80164ce. A player-minute is smooth if it had no disconnect and no gap of over 250 ms between turns.

| Loss | Transport | Command p50, p99, p99.9, ms | Smooth player-minutes | Longest gap, ms |
|---|---|---|---|---|
| 1% | UDP | 159, 210, 220 | 99.3% | 296 |
| 5% | UDP | 159, 214, 382 | 99.3% | 299 |
| 1% | TCP, no standby | 160, 396, 640 | 0% | 724 |
| 5% | TCP, no standby | 171, 694, 1,021 | 0% | 1,060 |

With standbys, 990 players on each transport had 85% smooth minutes over WebSocket and 84% over TLS, at 1% loss.

## Over a long evening

`evening.toml` at half its size, with 1,500 matches and 3,000 spectators, [ran for 70 minutes](past-measurements.md#a-run-of-70-minutes) at 80164ce and held every promise and bound.
Its five hosts stayed at 2.3 to 2.5 GB of memory. Their disks filled for as long as the longest match lasted, to about 8 GB, and then stayed level.

## Broadcasts

`scripts/audience` has real sessions watch a duel for 30 s over TLS, behind one nginx. All of it shared eight cores.

| Viewers | Requests at the origins | Their kB | Hosts' CPU, s | Join p99, ms | A viewer's longest gap, ms |
|---|---|---|---|---|---|
| 100 | 51 | 629 | 2.3 | 503 | 116 |
| 20,000 | 51 | 630 | 2.2 | 521 | 130 |
| 20,000, and the leader freezes | 87 | 664 | 1.9 | 512 | 130 |

## Resuming a match

A duel of two hours with a 2 MB state was suspended, its cell lost power, and it was being played again 0.7 s after its [fork](../docs/saves.md) was asked for. At 60 Hz that took 2.8 s, and with
32 seats at 30 Hz 3.0 s. That is on eight cores over loopback, so add a player's download. `cargo run --release -p ironfield-loadtest --example resume` repeats it, after a release build, and fails above 5 s.

## Beside the alternatives

[One sitting](past-measurements.md#beside-the-alternatives) on loopback gave each server the same work. Ironfield at b312d45 cost 1.6 times what the bare relay did. Colyseus 0.18, with no
replicas, cost 2.6 times. NATS JetStream 2.9.10, with three replicas that are not synced, cost 5.6 times. Their load generator is not in this repository.
