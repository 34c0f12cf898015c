# What a burst waits for

**The problem.** When a machine with 20,000 clients died, bystanders' commands had a p99 of 206 ms over UDP, its own players waited 1.1 s over TLS, and without standbys they waited 2 s. Nobody had traced why.

**The result.** The gaps over TLS and without standbys are much shorter. **Both bursts still miss their bounds, and no cold row is back within 1 s.** One full run of `burst-udp` was worse than the one before, which [runs in turn](#old-and-new-in-turn) did not bear out.

[The probes](traced-bursts.patch) apply to f2328657. With `PROBE` naming a folder, they follow one match in 32 through every stage, and `scripts/trace-burst` reads them.
A quarter of the load on eight cores, with one edge thread for each host, showed the same pairs and the same cold phases.

## What we found, and changed

| What was waited for | How we knew | The change, and its own gain |
|---|---|---|
| **Pairs.** A thread that was busy for 100 ms held every other turn for 2 s | 98% of bystanders' slowest commands had been held | Pairs begin when a turn has queued for 60 ms, or callers are overdue, and last 0.25 s at first. From 1 s after the fault, p99 over UDP fell from 202 to 115. Over TLS before the fault it fell from 216 to between 124 and 140, but only on the quietest machine |
| **A standby that was never admitted.** By arithmetic, each gateway of `burst-tls` needs 16,000 sockets, and standbys stopped at 15,400 | The slowest players were interrupted, and dialled | Standbys borrow the last 15% until a caller needs it. Gap p99 fell from 1,244 to between 311 and 452, and no traced player dialled |
| **Pairs again,** which clients take for jitter | Over TLS they gave up a dead edge after 624 to 804 ms | With no pairs before the fault, 470 to 592 |
| **Cookies.** The edges were nearly idle for 200 ms, while a cold crowd was sent away for them | The threads' timelines | None is asked for just after a node has died. On eight cores the median gap fell from 1,317 to 979, with the new pairs too |
| **Moves.** Each costs the servers about 80 µs, and all fell within 300 ms | A profile of that span | They are spread over 600 ms, and begin just after a turn. We measured no gain from either alone |
| **An entry for nearly every welcome** | The replica thread made four times as many passes | After four, a group has one each 50 ms. At 30 ms, the replica and log threads' part of a move fell from 53 to 37 µs. A welcome in a crowd waits about 15 ms longer |
| **A public key,** derived in every UDP handshake | 12 µs of about 190 | It is derived once. We did not measure it again |

## What failed

- **Pairs for the matches that were hit,** as soon as a thread was busy. Every figure was worse, in one run of each burst. The code is in the commit before 0f397666.
- **Moves spread over a whole second.** The replica thread was as busy, for twice as long.
- **Having an edge thread change cores** when it has lost 2 ms of a pass, by a short sleep or by its affinity. That machine was too noisy to show anything. The code is with the probes.
- **An index of each room's newest turns,** since finding them was the dearest part of opening a feed. Another change made it needless.

## Every run

These had probes, and were cut to 20 s, with the fault at 14. All but the first four had younger marathons. Each letter is one machine of 32 virtual cores, and *waited* is how long they all waited for real ones. Other times are in milliseconds.

| | Row | Build | Waited, s | Gap p99, max | Bystanders' gap, command p99 | Join p99 | Promises broken |
|---|---|---|---|---|---|---|---|
| A | `burst-udp` | 3ab95a5c | 0.8 | 267, 296 | 244, 208 | 1,120 | |
| A | `burst-tls` | 3ab95a5c | 13 | 1,244, 1,552 | 417, 286 | 1,373 | P12 |
| A | `cold-udp` | 3ab95a5c | 9 | 1,340, 1,415 | 255, 208 | 1,194 | |
| A | `cold-tls` | 3ab95a5c | 20 | 1,924, 2,131 | 373, 284 | 1,629 | P8, P10 |
| B | `burst-udp` | With pairs for the hit | 0.9 | 281, 325 | 238, 186 | 1,165 | |
| B | `burst-tls` | The same | 0.9 | 365, 477 | 316, 256 | 1,462 | |
| B | `cold-udp` | The same | 0.4 | 1,108, 1,170 | 258, 206 | 1,251 | |
| B | `cold-tls` | The same | 0.9 | 1,376, 1,430 | 280, 242 | 1,402 | |
| B | `burst-udp` | Without them | 0.7 | 268, 298 | 178, 140 | 1,155 | |
| B | `burst-tls` | The same | 1.0 | 311, 334 | 261, 238 | 1,562 | |
| C | `burst-udp` | Moves over 1 s | 28 | 286, 331 | 266, 216 | 1,453 | |
| C | `burst-tls` | The same | 29 | 452, 590 | 443, 304 | 2,214 | P10, P12 |
| C | `cold-three` | The same | 0.9 | 1,136, 1,194 | 297, 222 | 2,131 | |
| C | `burst-udp` | The same | 2.8 | 270, 325 | 251, 172 | 1,805 | |
| D | `burst-udp` | f2328657 | 126 | 315, 343 | 263, 208 | 766 | |
| D | `burst-udp` | And a sleep | 98 | 311, 328 | 255, 206 | 3,674 | |
| D | `burst-udp` | And affinity | 15 | 306, 340 | 360, 242 | 3,328 | |
| D | `burst-tls` | f2328657 | 51 | 424, 502 | 370, 286 | 2,214 | P10 |
| D | `burst-tls` | And affinity | 76 | 350, 496 | 337, 294 | 2,029 | |

These are unshortened, without probes, at f2328657 on a fifth machine. There was time for one of each.

| Row | Waited, s | Gap p99, max | Bystanders' gap, command p99 | Join p99 | Bots late at most | µs a match-turn | Promises broken |
|---|---|---|---|---|---|---|---|
| `burst-udp` | 8.1 | **349**, 451 | **317**, **230** | 701 | 182 | 103 | None |
| `cold-udp` | 2.4 | 1,400, 1,472 | 294, 244 | 1,939 | 200 | 86 | None |
| `cold-tls` | 2.8 | 1,496, 1,533 | 379, 270 | 2,458 | 255 | 110 | None |
| `burst-tls` | 3.9 | **359**, 394 | **312**, **242** | 1,254 | 262 | 114 | None |
| `cold-three` | 0.7 | 1,080, 1,144 | 258, 218 | 1,946 | 221 | 81 | None |

[The last full `burst-udp`](peak-load.md) had 283 and 206, and cost 93 µs. The machine and much other code had changed too.

### Old and new in turn

To learn whether we had made that row worse, a sixth machine ran `scripts/acceptance burst-udp` unshortened, in this order. Each build had its own bots and checker.
**The third run of d31d3262 was not made,** since the machine's time was up. All five missed the row's bounds.

| Build | Waited, s | Gap p99, max | Bystanders' gap, command p99 | Join p99 | Bots late at most | µs a match-turn | Promises broken |
|---|---|---|---|---|---|---|---|
| 3ab95a5c | 1.3 | 294, 315 | **253**, **210** | 1,024 | 141 | 94 | None |
| d31d3262 | 1.0 | 273, 288 | 221, **170** | 595 | 107 | 94 | **P10**, 4 times |
| 3ab95a5c | 2.0 | **377**, 439 | 231, **206** | 1,197 | 205 | 96 | **P10**, 13 times |
| d31d3262 | 19 | 288, 340 | **260**, **206** | 1,552 | 173 | 100 | None |
| 3ab95a5c | 22 | 300, 320 | **254**, **210** | 1,094 | 142 | 97 | None |

Nothing here shows that the row got worse: the old build's own gap p99 ranged from 294 to 377, which takes in the 349. Two runs are too few to show a gain.
Both builds broke P10 while their cores hardly waited. The two breaches that we read of each were in one match, 284 behind in the new build and up to 253 in the old. We did not trace them.

## What is left

**Cores.** While the crowd moves, 15 edge threads want 65% of a core each, and three replica threads 70%, on 16 cores. They wait for a core a sixth of the time, and some then fall behind.
On eight cores, 58% of an edge thread's time over UDP and 68% over TLS was the kernel's send, which on loopback includes the receiver's half. The bots use 80 to 90% of their own cores meanwhile.
They were 7 to 66 ms of the slowest commands then, and up to 150 ms when a cold crowd dialled.

**The bystanders' p99 counts players who were hit.** The report leaves out a hit player's commands only if it had a gap of over 250 ms, and most no longer do. Those of the first 100 ms cannot
reach a turn in time. Hit players' late commands were 0.6% of all commands even on idle cores, which leaves true bystanders less than half of their 1%. In one run the report said 172, and the traced bystanders had 149. We did not change the checker.

**A cold crowd's floor.** Noticing a silent edge takes 450 ms. A UDP client then costs the edge about 190 µs, of which 120 are X25519, and its bot about 220. Over TLS, where sessions are resumed and nothing is signed, it is about 190 and 205, with 60 for X25519.
That is 4 s of processor time on each side, with six to nine cores to spare, or 450 to 650 ms. So 0.9 to 1.1 s is the floor on this machine.
Going lower needs resumption without a key exchange, which gives up forward secrecy, or a handshake before the edge counts as dead, which [has caused storms](pushed-turns.md). We built neither.

## Whose lateness breaks P10

Both bursts had broken P10 while the bots lagged by up to 848 ms. So we added a probe where the leader sends a turn, followed every recorded match and one other in 64, and split each breach of the checker's rule
into closing, saving, the path to the edge, the edge's queue and the rest. These are unshortened runs of fb7b4e0f on one quiet machine, with about 1,500 traced players each. The probes cost some time themselves.

| Row | Waited, s | Violations | Bots late at most | Traced breaches that arose mostly before the edge | In its queue | After it |
|---|---|---|---|---|---|---|
| `burst-tls` | 2.1 | **82:** P10, P12 | 210 | 0 | 478 | 368, of which 366 as the crowd left |
| `burst-tls` | 9.7 | **103:** P10, P12 | 170 | 0 | 465 | 274, of which 239 |
| `burst-udp` | 4.2 | None | 867 | 0 | 0 | 74, all |

**The lateness is the servers', so the checker stays as it is.** The bots' own breaches came as the crowd left, 2 s after the measured time, and none was of a recorded bot. One other cluster, with 32 recorded breaches,
had its worst after the queue. Its bot thread was idle for over a quarter of that time, so we suspect a write that the edge had queued apart, which the probes do not see.

**An edge thread was waiting for a core.** Around the worst breach of each other cluster but one, it ran for 100 to 220 ms and was runnable for another 90 to 305, with no single task over 22 ms. Each of those turns had also been held for a pair.
No lock, disk or leader stalled. It happened 28 s before the fault, as the measured time began, as much as just after it.

We changed nothing: [priority](bugs/bursts-over-tls-break-promises-about-time.md) only moves the shortage. One lead is left. Most of those threads spent more time on single writes of turns than on whole rooms', even before the fault.
We guessed that those went to standbys, but one run of `cold-tls`, which has none, showed the same. It was on another machine, waited 89 s, and had 567 violations, of P8 too.
So the next thing to learn is why `add_seats` writes to so many seats apart.

## Two other kinds of late turn

**80,000 connections.** The bots were late, and not the servers. With 24 cores the bots had seven, ran 960 ms late at p99, and the run had 67 breaches and a command p99 of 364 ms. With 32, and the same twelve
for the servers, they ran 47 ms late, nothing was broken, and p99 was 115. Only 99.1% of its minutes were smooth, so it still missed that bound. Each was run once.

**160 seats on a lossy path.** A path gets duplicates only once it has lost a packet, and a retransmission never did. So a player whose first repair was lost too fell eight turns behind. That happened to 8 of 1,500 simulated players,
and two more fell seven behind. With repairs sent twice it happens to one. That one's duplicates had stopped because jitter looked like a queue, which may also be why busy machines send fewer.
Real runs on a busy machine had 16, 0, 2 and 0 breaches before, and 1 and 0 after, which is too few to show anything.

## What the fixes since a02fbb64 cost

`scripts/acceptance burst-udp burst-tls` ran three times on each build, alternately, on one quiet machine with 32 cores. No pair of rows waited over 2.2 s for real cores. Times are in milliseconds.

| Row | Build | Gap p99 | Bystanders' longest gap | Their command p99 | Bots late at most | Violations |
|---|---|---|---|---|---|---|
| `burst-udp` | a02fbb64 | 291, 295, 278 | 274, 205, 220 | 194, 140, 136 | 180, 122, 186 | None |
| `burst-udp` | f3cbd676 | 283, 291, 285 | 222, 225, 215 | 140, 146, 164 | 122, 144, 203 | None |
| `burst-tls` | a02fbb64 | 302, 339, 335 | 291, 327, 320 | 224, 256, 256 | 194, 222, 226 | 0, **5** (P10), 0 |
| `burst-tls` | f3cbd676 | 320, **554**, 293 | 328, **580**, 257 | 252, **328**, 210 | 367, 925, 214 | **1** (P10), **24** (P10, P12), 0 |

Every run of both builds missed the row's bound on the bystanders' p99. The worst run was the newer build's, and three runs cannot tell whether that is chance.
Both rows together, with their bots, took 7,107 to 7,425 s of processor time, against 7,228 to 7,281. The medians are 1.3% apart.
