# Why the burst over TLS got worse

**The problem.** `burst-tls` broke P10 and P12 in every run of a9b1189e, with worst seconds of 338 to 382 ms. fd37aaa1 had 275 and 292, and broke nothing ([the runs](bystanders.md#old-and-new-in-turn)).
In `burst-full`, spectators waited over 50 s on both builds.

**The result.** **The regression is not mended.** Four things were changed, and two of them were taken back after [the last runs](#the-last-runs), which were worse. No change was measured alone in three runs, so each cause below is the likeliest reading of single runs.

## Suspects, one run each

One build had a switch for each suspect, in [this patch](moves-and-searches.patch), which applies to fe5bcfef. The runs were cut to end 8 s after the fault, on one machine with 32 cores. *Waited* is how long its cores waited for real ones. Other times are in milliseconds.

| `burst-tls` | Waited, s | Bystanders' first second | Gap p99 | Violations | Edges' cores before the fault |
|---|---|---|---|---|---|
| As it was | 2 | 347 | 459 | 3 | 10.5 |
| With all five suspects undone | 4 | 302 | 340 | 4 | 10.6 |
| Without the guests' class and the rule of 100 callers | 40 | 322 | 470 | 139 | 10.1 |
| With larger cohorts and rarer batches of inputs | 2 | 453 | 564 | 7 | 10.7 |
| Without lean turns, under `perf` | 18 | 366 | 556 | 30 | 10.5 |
| With every empty turn held for the next | 22 | 362 | 606 | 98 | 10.1 |

- **Lean turns were a wrong guess.** They cost the edges 0.1 of a core. The smaller cohorts seem to help.
- **The first second was shorter only in the two runs without the guests' class.**
- **The number of violations followed the waiting, and no switch.** In every run that shows it, the first came over 20 s *before* the fault, in the first seconds of the measured time.

## The trace

Probes then timed each stage. That machine was disturbed: two of eight runs timed out, and only one of those at full size waited under 49 s. These are the means in that one, `burst-tls` as it was.

| Seconds after the fault | Before | 0.1 to 0.2 | 0.2 to 0.3 | 0.3 to 0.5 | 0.5 to 0.8 | 0.8 to 1.3 |
|---|---|---|---|---|---|---|
| A commit, ms | 6 | 14 | **47** | 22 to 27 | 15 to 21 | 16 to 20 |
| A turn's wait at the edge, ms | 15 | 17 | 13 | 25 to 35 | 27 to 32 | 22 to 27 |
| A standby's wait there, ms | 21 | 9 | 25 | **64 to 78** | **75 to 76** | 48 to 69 |
| Moves a second, thousands | 0 | 0 | 0 | 0 | **23 to 39** | 13 to 20 |
| The bots' lag, ms | 7 | 7 | 8 | 10 to 12 | 10 | 6 to 9 |

**Guests that wait make everybody later.** A client stays with its standby's pushed turns only while none is 200 ms late. In a run over UDP in which guests had to wait for 110 ms, most of the crowd moved between 0.5 and 0.8 s,
though it was meant to take until 1.9 s, and pairs began just then. A move costs the servers about 80 µs, and a pushed turn 12. So we tried serving standbys with the other turns again.

**We also spread moves from 0.3 to 1.5 s after the edge counts as silent,** and not from 0 to 0.6. In a match that drops a seat after 1 or 2 s, that is a third or two thirds as long. A longer spread would meet the 2 s after which a strained edge stops pushing.
In the one run in which the crowd did keep to that, the first second had 235 ms and the next 293. That run also held empty turns and began pairs sooner. New standbys were already spread over 9 s.

**Searches took the edges' cores.** Spectators look their matches up in the first 20 s, which is when the violations began. Each search walked all of a host's rooms on the replica thread, whose priority is above the edges'.
In two disturbed runs the searches never caught up: the replica threads took 3.3 cores and not 2, their passes took 6 to 11 ms, and passes for spectators came 14 s late. Both had the API's background thread at nice 10, which was not kept.
Up to 32 listings now share one walk, and walks get an eighth of the thread. An index that is kept would be cheaper still, but every change of a name or a leader would have to reach it.

**The 50 s in `burst-full` were the load tester's.** Its spectators waited in one queue with 13,800 creates, of which the cell answered 100 to 450 a second. With a queue of their own, their join p99 was 1.1 s in a run that was cut to 46 s.

**The bots are late too, but less than the servers.** Their mean lag over UDP rose from 4 ms to between 10 and 18 while the crowd moved, and its longest to 138.

## The roofline over TLS

A profile of the 16 cores of the servers, before the fault and with about half of the turns in pairs:

| Work | Cores |
|---|---|
| The edges' `send`: their own half | 3.8 |
| The edges' `send`: the receiver's half, which loopback runs on the sender's core | 3.5 |
| The edges' own code | 2.0 |
| Their reads, polls, timers and other system calls | 1.2 |
| Replicas and logs | 2.9 |
| Idle | 1.4 |

That is about 12 µs a packet, if three quarters of the 790,000 turns a second had one. Without pairs the packets alone would take 9.7 cores, and the cell 16 or more. **So 130 ms is out of reach for this load on these 16 cores,** with or without a death.
Entering the kernel and finding the socket take 0.5 of a core, which is all that io_uring could save, and agrees with [the 5% that it did](cpu.md). It was not built. Holding empty turns saved 0.4, but makes games buffer a period more.

## What is left

- **Elections make every commit slow.** For 0.2 s the survivors' passes take up to 36 ms, while they take over 3,000 rooms and open over 6,000 feeds. That alone puts bystanders over 130 ms. Opening feeds in slices, between closes, is the next thing to try.
- **Numbered moves were not built.** The prototype's welcome without an entry had no gain of its own, and the trace shows commits slowest before any client moves.
- Putting all groups' entries for welcomes on one 50 ms grid, so that they share syncs, showed no gain and was not kept.

## The last runs

One unshortened run each of 07136f46, with no baseline on that machine. Besides the four changes, it has all else that came after fe5bcfef, such as the balancing of load and a host's worker threads.

| Row | Waited, s | Bystanders' first two seconds; their worst | Gap p99, longest | Join p99 | Violations |
|---|---|---|---|---|---|
| `burst-tls` | 25 | 466, 432; 474 | 730, 2,174 | 1,907 | **786:** P8, P10, P12 |
| `burst-udp` | 3 | 233, 242; 354 | 439, 545 | 1,958 | **48:** P10 |

**Both are worse than a9b1189e's runs.** So the guests' class is back, and moves are spread over 0.6 s again. By reading, the longer spread and the 600 ms of patience with a slow edge together outlast the 2 s for which a strained edge pushes.
The build without those two changes has not been run.

**Over UDP, something new happens after the machine's return.** Bystanders had 333 ms as it came back, and 206 to 354 for most of the time from 20 to 30 s later. The first violations fell then. Earlier builds missed only at the fault. It was not traced.
The sharing of walks stays. Neither run's first listed violations came before the fault, which is all the evidence for it.
