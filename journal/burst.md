# The burst

**The problem.** In `burst.toml` a machine with 3,000 rooms and 20,000 clients dies silently, and no other
match may notice. Servers and 82,000 bots share one 32-vCPU machine.

**It does not pass at full size.** Over TCP the failover itself is now in time there, with a longest gap of
1.2 s, but bystanders miss both their bounds and P10 is broken. Over TLS the gap is 5.8 s. Every promise holds at
75% of the size, and every time bound too at 60%. No run gave a wrong answer or dropped a client.

Every run below was made once, on an otherwise idle EPYC. Those at less than full size are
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

## What is in the way

The machine is full before the fault. At full size 28 of its 32 cores are busy: the bots take 14, the servers
12.5. Commands already take 156 to 372 ms at p99, though an entry is saved in 4 to 10 ms, and the bots' threads
spend longer waiting for a core than running. There is nothing left to reconnect with. Three fifths of a bot's
time is in the kernel, and nearly half of that is TCP acknowledging each turn as it is read. With bots on other
machines the servers would have 19 cores to spare; the runs above do not show what they would do with them.

At 27ec8e5 the bots take 13 cores and the servers about 12, and commands that no fault touched take 142 to 346 ms
at p99. So the bound of 130 ms is missed before the fault, and no change to reconnecting can meet it.

## From 3.5 s to 1.2 s

A full machine made the reconnecting slower than it had to be. These changes were made together, and 27ec8e5 also
has a cheaper log and replica thread, so we cannot say what each gave.

- **A budget per pass shrinks as passes grow.** An edge gave handshakes 3 ms a pass, and a thread of bots 1 ms,
  however long the live turns had taken. The edge's budgets for reconnecting now stretch with that time, up to five
  times. Bots that reconnect have their own queue, apart from spectators who replay, and as long as the rest took.
- **Clients raced themselves.** The 250 ms until the next dial ran from the last dial, and so could pass before the
  `Hello` had left. It now starts again on connecting, and an answer to the TLS handshake extends it.
- **Ports.** After the fault an edge has nearly 14,000 clients, which is where Linux's search for a free port slows
  down. Each thread of bots now dials from its own address. This was a precaution: we took no profile that showed it.
- **Huge pages.** Side by side at 22% of the size, on a busy machine, the bots took 3.06 cores with glibc's
  allocator, 2.89 with its huge pages, and 2.82 with mimalloc. The servers took 145, 139 and 145 µs a match-turn,
  and 1.9, 1.9 and 3.4 GB. Only the bots use huge pages; mimalloc stays out.

Three more full-size runs of 40 s over TCP shared their machine with other work, and so do not compare:

| Code | Other work | Gap p99, max | Bystanders' gap | Joins failed | Promises broken |
|---|---|---|---|---|---|
| de4e151 | a little, and a profiler | 11,200, 11,467 | 2,843 | 2 | P7, P8, P10, P12 |
| Without the edge's stretch, and 1 ms a pass for replays | up to 29% | 6,976, 12,756 | 7,760 | 22 | P3, P7, P8, P10, P12 |
| As 27ec8e5 | 18% | 2,504, 4,819 | 1,557 | 0 | P7, P8, P10, P12, P13 |

The P3 was a spectator that had received no turn at all when the run ended.

TLS is short of CPU. Resuming sessions across edges would save the certificate work, and is untried.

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

## Three runs of three, and `final.toml`

At `f1383fa`, at full size over TCP, on an otherwise idle 32-vCPU machine. **All three failed.** P8 and P12 held in each.

| Reconnects | Gap p99, max | Bystanders' gap, command p99 | Breaches of P10 |
|---|---|---|---|
| 20,444 | 1,024, 1,286 | 291, 290 | 328 |
| 20,564 | 928, 1,297 | 301, 226 | 124 |
| 20,537 | 990, 1,219 | 360, 252 | 112 |

`final.toml` passed at `deac3a1`. In this sitting it held its five bounds, with all 30,000 viewers in at a p99 of 30 ms,
but **broke P10** 52 times. The first were ladder players who waited 400 ms for one turn, just after the final was ended.
Two more runs, one of them shortened to 32 s, did the same. In a profile of that moment the edges went from 3 cores to 15,
mostly allocating pages, and the bots from 3 to 16, mostly hashing and faulting pages in. That fits the end of a match
releasing the 600 turns of its spectator delay to all 30,000 viewers at once. Whether the players waited in the edge or
behind viewers on their bots' threads is not known. Releasing those turns at the match's own pace should cure either,
and has not been tried.
