# The burst

*Partly overtaken. For the later bursts, see [peak-load.md](peak-load.md) and [traced-bursts.md](traced-bursts.md).*

**The problem.** In `burst.toml` a machine with 3,000 rooms and 20,000 clients dies silently, and no other
match may notice. Servers and 82,000 bots share one 32-vCPU machine.

**Over TCP it passes, in three runs of three. Over TLS every promise holds and all are back inside 2 s, but three bounds are missed.**
A later run over TCP, on a machine whose host kept taking its cores, broke P10.
That is with the bots on 16 of the cores and the servers on the other 16, which the league now arranges for a run this large.
It is a new condition, made after the runs below had failed, and it did more than any change to the servers.

## Where it stands

Every run of the whole workload at a69a8c2, on 32 vCPUs that ran nothing else. Their host had other tenants:
"waited" is how many seconds the vCPUs spent waiting for it. Times are in ms. Each run had over 20,300 reconnects,
P12 exercised, no violation, no unplanned election and no dropped client.

| Transport | Waited | Gap p99, max | Bystanders' gap, command p99 | Command p99 of the whole run | |
|---|---|---|---|---|---|
| *bounds* | | *1,000, 2,000* | *250, 130* | | |
| TCP | 6.4 | 876, 922 | 168, 124 | 116 | passed |
| TCP | 1.2 | 850, 876 | 150, 122 | 115 | passed |
| TCP | 7.5 | 826, 873 | 217, 130 | 116 | passed, with nothing to spare |
| TLS | 8.2 | **1,548**, 1,619 | **277**, **210** | 162 | missed |
| TLS | 11.7 | **1,504**, 1,554 | **306**, **230** | 186 | missed |
| TLS | 1.1 | **1,520**, 1,583 | **278**, **208** | 141 | missed |

Two more runs were made at 29d9735, and not repeated. **The one over TCP broke P10.** Its vCPUs waited fourteen times as long as in
any other, which is the likely cause, though we did not trace it. The run needs all 32 cores.

| Transport | Waited | Gap p99, max | Bystanders' gap, command p99 | Promises broken |
|---|---|---|---|---|
| TCP | 355 | 960, 1,089 | **342**, **214** | **P10**, 196 times |
| TLS | 25 | **1,740**, 1,836 | **313**, **224** | none |

The aim of 500 ms for the gap's p99 is missed: noticing a silent edge takes 450. Over TLS, 26 or 27 cores are busy before the fault.
Edge threads already send some turns in pairs then, and 20,000 handshakes take all that is left for about a second. [tls.md](tls.md) has what was tried.

## Who gets which core

With cheaper TLS the machine was still 27 cores busy, and P10 still broke, with four or five cores idle. A thread of bots needs 0.85
of a core, and the scheduler would leave it sharing one with an edge thread. **An edge that is behind sends pairs, and keeps P10. Bots
that are behind are simply late,** and no edge can tell. These runs are over TLS, cut to 32 s with the fault at 12:

| Arrangement | Longest gap | Bystanders' gap, command p99 | Promises broken |
|---|---|---|---|
| 16 threads of bots, all cores shared; two runs | 1,989; 1,744 | 355, 258; 297, 224 | P8, P10; P10 |
| 20 threads | 1,887 | 649, 304 | P10, P12 |
| 44 threads that take turns at small crowds (08629a8)* | 2,143 | 1,004, 390 | P10, P12 |
| The same at idle priority* | 2,517 | 723, 582 | P8, P10, P12 |
| **16 threads with a core each, and the servers on the rest**; two runs | 1,686; 1,701 | 307, 218; 305, 226 | none |
| The same, with bots reconnecting at once and not in spare time | 1,545 | 299, 250 | P10, during start-up |

\* Other work took about a core on average, so these overstate the harm. The last four rows also have one order of edges for a match, and one of the two bold runs has LTO.

We expected most from the pool, since a thread that waits would hold up only a few bots. But there were more threads to wait behind,
and one that lost its core kept its crowd for hundreds of milliseconds. In the run that broke P10 during start-up, the making of old
logs shared the bots' cores at `nice` 19. It now takes only idle time. Over TCP, reconnecting at once gave a gap p99 of 724 ms and a
bystanders' p99 of 150, so **that bound still depends on bots reconnecting in their spare time for the first 400 ms.**

Separate cores leave no room for anything else: three runs beside eight busy cores of other work broke P8, P10 and P12, with gaps of up
to 11 s. An independent review found that the arrangement hides no lateness. `--share-cores` gives the old one.

A match's players now share one order of edges, so a failover opens one feed for a room and not four. That is a change to the API, which the league
copies, except for the sampled matches: their history would no longer compare edges.

## Before the cores were divided

| Commit | Transport | Waited | Gap p99, max | Bystanders' gap, command p99 | Promises broken | |
|---|---|---|---|---|---|---|
| 462772f | TCP | 1.7 | 840, 869 | 161, 122 | none | passed |
| 462772f | TCP | 18.2 | 934, 981 | 237, **154** | none | failed |
| 462772f | TCP | 1.5 | 804, 837 | 151, 122 | none | passed |
| 462772f | TLS | 9.6 | 1,952, **2,086** | 396, 278 | P8, P10, P12 | failed |
| 462772f | TLS | 11.3 | 1,864, 1,968 | 346, 246 | P10 | failed |
| 462772f | TLS | 3.6 | 1,872, **2,045** | 307, 232 | P10 | failed |
| cf0a22e | TCP | 7.4 | 972, 1,060 | 220, **144** | none | failed |
| cf0a22e | TCP | 2.8 | 948, 977 | **257**, **170** | none | failed |
| cf0a22e | TCP | 0.6 | 802, 834 | 152, 120 | none | passed |
| cf0a22e | TLS | 9.4 | 1,788, 1,933 | 291, 228 | P10 | failed |

Each TCP run that waited under 2 s passed, and each that waited longer failed.

## What was in the way

The machine was full before the fault: 28 cores busy, and commands at 200 to 300 ms. About 17 of those cores are the
kernel carrying a million packets a second, which nothing that we tried reduces ([cpu.md](cpu.md)). We had concluded that
the load simply did not fit. **That was wrong.** Four cores were idle while threads waited for 22 cores' worth.

- **Too many threads of bots.** 33 of them and 24 busy server threads each wanted half a core, and the scheduler kept
  putting three on one. With 17 threads, and nothing else changed, p99 went from 267 ms to 134. With 64 it was 339.
  There is a cliff near 24 busy cores: above it, pairs of threads no longer fit a core. Bots now get half of the cores' number.
- **Huge pages,** which we had given the bots to save 5%. Each of 500 threads got its own, and zeroing them took 20 cores
  for four seconds as the first matches began. That broke P10 during start-up.
- **Tables that doubled.** Moving 4,096 bots to fresh memory fits stalls of 250 ms that came when each process reached that
  many. Edges cross the same number in the failover. Both now reserve their room, and so does the kernel's table of
  descriptors, which we had blamed first, wrongly.
- **A search on the replica thread.** Each spectator looked its match up by label, and each host spelled out 3,000 ids to
  compare. At 330 joins a second that was 0.9 cores of the threads that close turns.
- **A host got as many clients as its sidecar,** with two edge threads to its three. Passes now go by threads.
- **Bots waited for memory.** The processor dropped most of our prefetch hints. Reading eight bots at a time, and an array
  of alarms for a heap, took their own code from 5.1 cores to 3.2.
- **Reconnecting took time from turns** in a way that fed on itself: see [overload.md](overload.md).

Tried and dropped: pinning each thread of bots to a core (p99 124 and 152 ms against 134 and 132, and a gap of 2.6 s over TLS),
running bots at idle priority (159 to 218 ms), and raising the edges' priority (no change).

Old and new in turn, over TCP, cut to 40 s:

| Commit | Gap p99 | Bystanders' gap | Bystanders' command p99 | Violations | Servers' µs a match-turn |
|---|---|---|---|---|---|
| 4ff50ab | 1,184, 966, 964 | 314, 268, 292 | 332, 266, 238 | 438, 209, 106 | 106, 100, 104 |
| 7860691 | 736, 770, 716 | 181, 205, 196 | 166, 168, 154 | 1, 0, 0 | 97, 96, 95 |
| 8b41091, on another machine, for 38 s | 1,128, 904, 842 | 247, 161, 151 | 168, 138, 124 | 0, 1, 0 | 104, 100, 99 |

Much of the gain is in the load generator, which was measuring itself. An independent review found that its changes hide no
lateness and alter no limit, seed or record. It also noted that bots now reconnect in their threads' spare time for the first
400 ms, which softens the burst that the servers meet. We ran it once without that, for 40 s: P12 held, the gap's p99 fell to 732 ms, and the
bystanders' rose to 160. So their bound may depend on it. That run also broke P10, by 8 ms in the cases that we saw, during start-up.

**The margin is thin.** On a machine whose host took 8 of its 32 cores away, the same workload broke P10 and P12, and still held P8.

## `final.toml`

It broke P10 in three runs of three at f1383fa, as the end of the match released 600 turns to 30,000 viewers at once.
[overload.md](overload.md) has the cure. It has passed in every run since, the last three with the whole crowd waiting for its last turn, and every viewer in
within 52 ms at p99.

# The first attempts

Each of these was made once, on an otherwise idle EPYC. Those at less than full size are
`--scale S --set duration_s=40`, so they end before the dead host comes back, as does the last with TLS. Times are in ms.

| Commit | Size | Transport | Budgets | Reconnects | Gap p99, max | Bystanders' gap, command p99 | Promises broken |
|---|---|---|---|---|---|---|---|
| | *bounds* | | | *20,000* | *1,000, 2,000* | *250, 130* | |
| deac3a1 | 1.0 | TCP | on | 21,146 | 2,696, 3,728 | 2,332, 1,344 | P7, P8, P10, P12 |
| 4918e64 | 1.0 | TCP | on | 20,580 | 3,224, 3,535 | 375, 394 | P8, P10, P12 |
| 4918e64 | 1.0 | TLS | on | 19,920 | 37,504, 37,752 | 1,690, 1,194 | P7, P8, P10, P12, P13 |
| 52e5b81 | 0.75 | TCP | on | 15,246 | 1,192, 1,526 | 268, 274 | P10, twice |
| 52e5b81 | 0.6 | TCP | on | 12,218 | 558, 595 | 149, 116 | none |
| 52e5b81 | 0.6 | TCP | off | 12,173 | 592, 621 | 148, 116 | none |
| 52e5b81 | 0.5 | TLS | on | 10,163 | 1,524, 1,600 | 244, 144 | none |
| 52e5b81 | 0.5 | TLS | off | 10,229 | 1,144, 1,330 | 290, 240 | none |
| 27ec8e5 | 1.0 | TCP | on | 20,589 | 992, 1,190 | 302, 280 | P10 |
| 27ec8e5 | 1.0 | TLS | on | 20,650 | 4,752, 5,837 | 912, 717 | P7, P8, P10, P12 |
| 27ec8e5 | 0.75 | TCP | on | 15,288 | 742, 776 | 248, 164 | none |

At f1383fa three runs of three failed over TCP, with 112 to 328 breaches of P10.

## From 3.5 s to 1.2 s

A full machine made the reconnecting slower than it had to be. These changes were made together, and 27ec8e5 also
has a cheaper log and replica thread, so we cannot say what each gave.

- **A budget per pass shrinks as passes grow.** An edge gave handshakes 3 ms a pass, and a thread of bots 1 ms,
  however long the live turns had taken. The edge's budgets for reconnecting now stretch with that time, up to five
  times (until dd7a5ea). Bots that reconnect have their own queue, apart from spectators who replay, and as long as the rest took.
- **Clients raced themselves.** The 250 ms until the next dial ran from the last dial, and so could pass before the
  `Hello` had left. It now starts again on connecting, and an answer to the TLS handshake extends it.
- **Ports.** After the fault an edge has nearly 14,000 clients, which is where Linux's search for a free port slows
  down. Each thread of bots now dials from its own address. This was a precaution: we took no profile that showed it.
- **Huge pages.** Side by side at 22% of the size, on a busy machine, the bots took 3.06 cores with glibc's
  allocator, 2.89 with its huge pages, and 2.82 with mimalloc. The servers took 145, 139 and 145 µs a match-turn,
  and 1.9, 1.9 and 3.4 GB. Both choices were later reversed.

Three more full-size runs of 40 s over TCP shared their machine with other work, and so do not compare:

| Code | Other work | Gap p99, max | Bystanders' gap | Joins failed | Promises broken |
|---|---|---|---|---|---|
| de4e151 | a little, and a profiler | 11,200, 11,467 | 2,843 | 2 | P7, P8, P10, P12 |
| Without the edge's stretch, and 1 ms a pass for replays | up to 29% | 6,976, 12,756 | 7,760 | 22 | P3, P7, P8, P10, P12 |
| As 27ec8e5 | 18% | 2,504, 4,819 | 1,557 | 0 | P7, P8, P10, P12, P13 |

The P3 was a spectator that had received no turn at all when the run ended.

## Memory

The servers hold over 5 GB, and it is no leak that four minutes would show. At a tenth of the size, with no fault,
the hosts had 912 MB after 10 s and 947 to 948 MB from 50 s on, and the sidecars 214 to 240 MB. Most of it is probably the
30 s of turns that each replica holds until a seal, but we took no heap profile.

## Budgets on and off

With TCP and cores to spare they change nothing, which we had not expected: resuming is only a few turns from
memory. With TLS they do what they are for, at a price. Bystanders' commands stay at 144 ms and not 240, and those
who reconnect wait 270 ms longer. They stay on, since a failure should cost those whom it hit.

## What we found on the way

- **A busy replica thread closed one group at each look.** The spacer, which keeps groups from closing all at
  once, forgot any time that the thread had spent elsewhere. With 40 groups and passes of several milliseconds,
  the worst match closed 60% of its turns. The spacer now carries 20 ms' worth of closes over, and the replica
  and log threads ask the scheduler for short slices and a higher priority. Together these brought it to 99.6%;
  we did not measure them apart.
- **TLS used P-384, twice.** It is rcgen's default for certificates, and rustls picks it for key exchange
  wherever it stands in the list: moving it to the end did nothing. It took half of the bots' time in a small
  burst, and 2,000 reconnects took 5 s (on a busy machine). Certificates are now P-256, and P-384 is not offered.
- **Bots held each other up.** A thread of bots did its handshakes ahead of its other bots' turns, which counted
  against bystanders for what separate machines would never do. A bot without an edge now waits behind
  those that play, and its own gap includes that wait. This hides no late turn, since a turn is timed when its bot
  reads it. But it does spread the handshakes out, so the servers meet a softer burst than separate machines would make.
- **The bots miss the cache more than they compute.** Prefetching the next bot, tried together with huge pages,
  saved 7% of their time. Only the prefetch was kept, and it was not measured alone.
