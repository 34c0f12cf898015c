# At full size, the bursts over TLS break promises about time

**State:** open. **Found by:** an independent review (B5).

## How it showed

These are the runs of the four rows of `scripts/acceptance` since the edge's fixes, unshortened, on 32-core virtual machines that ran nothing else.
"Waited" is how long their cores waited for real ones. Times are in ms, and about 20,000 clients lost their edge in each.

| Row | Commit | Waited, s | Gap p99, max | Clients moved | Join p99 | Violations |
|---|---|---|---|---|---|---|
| `burst-udp` | 7b76161d | 22 | 293, 322 | 20,399 | 1,229 | None |
| `burst-udp` | e1d95c1f | 18 | 268, 284 | 20,342 | 1,206 | None |
| `burst-udp` | 9b6e7d31 | 24 | 281, 347 | 20,401 | 1,174 | None |
| `cold-udp` | 7b76161d | 5 | 1,384, 1,502 | 20,399 | 1,245 | None |
| `cold-udp` | e1d95c1f | 9 | 1,500, 1,562 | 20,367 | 1,395 | None |
| `cold-udp` | 9b6e7d31 | 116 | 1,720, 1,775 | 20,437 | 1,472 | **19:** P10, P12 |
| `burst-tls` | 7b76161d | 124 | 12,512, 27,861 | 59,881 | 90,522 | **52,475:** P3, P7, P8, P10, P12, P13 |
| `burst-tls` | e1d95c1f | 14 | 1,520, 2,263 | 20,268 | 32,358 | **1,629:** P8, P10, P12, P13 |
| `burst-tls` | 9b6e7d31 | 83 | 1,724, 2,407 | 20,101 | 80,486 | **5,603:** P8, P10, P12, P13 |
| `cold-tls` | 7b76161d | 2 | 2,144, 2,361 | 20,370 | 2,490 | **384:** P8, P10 |
| `cold-tls` | e1d95c1f | 73 | 2,472, 2,762 | 20,388 | 12,186 | **1,981:** P8, P10, P12, P13 |
| `cold-tls` | 9b6e7d31 | 244 | 2,472, 3,042 | 20,149 | 52,838 | **4,027:** P8, P10, P12, P13 |

The P3 was a spectator that never got a turn. Every `burst-udp` run missed its aim for bystanders' commands (162 to 194 ms against 130), and one that for their gap.
The last `burst-tls` run had 11 unplanned elections.

Each row's three runs are of three commits. At the last two, every client was patient with a slow edge, which may have lengthened the cold gaps.

`cold-tls` was then run in turn, old and new, on one such machine. **Joins had become much slower,** and the gaps had not changed. The joiners were
[waiting for a search](spectators-waited-a-minute-for-a-search.md), which is mended.

| Commit | Waited, s | Longest gap | Join p99 | Violations |
|---|---|---|---|---|
| 523b1cd | 140; 8; 76 | 17,485; 2,768; 3,262 | 14,438; 2,669; 2,534 | 32,413; 1,765; 6,690. P8, P10 and P12, and in the first also P7 and P13 |
| e9a22610 | 13; 5; 23 | 2,479; 3,354; 3,065 | **44,237; 49,050; 77,824** | 1,742; 5,235; 6,809. P8, P10, P12 and P13 |

These are all the runs since, unshortened, in their order. The first eight had probes compiled in. "Pairs" is a trial of [writing turns in pairs](a-full-thread-left-no-time-to-spare.md).

| Row | Build | Waited, s | Gap p99, max | Join p99 | Violations |
|---|---|---|---|---|---|
| `cold-tls` | c03d941d | 8,261 | | | It had not ended after 600 s |
| `burst-tls` | c03d941d | 1,580 | 3,976, 31,284 | 99,738 | **40,633:** P3, P7, P8, P10, P12, P13 |
| `cold-tls` | Searches mended | 8 | 2,056, 2,155 | 2,048 | **59:** P8 |
| `burst-tls` | Searches mended | 4 | 1,428, 1,898 | 2,304 | **174:** P10, P12 |
| `cold-tls` | The same, with edges' advice and pairs | 207 | 2,696, 2,808 | 2,304 | **6,018:** P8, P10, P12 |
| `burst-tls` | The same | 6 | 1,044, 1,548 | 1,482 | **128:** P10, P12 |
| `cold-tls` | The same without pairs | 2 | 1,632, 2,006 | 1,645 | None |
| `burst-tls` | The same without pairs | 38 | 1,748, 2,314 | 2,746 | **1,271:** P8, P10, P12 |
| `burst-tls` | 952926e1 | 55 | 1,220, 1,652 | 1,901 | **151:** P10, P12 |
| `cold-tls` | 952926e1 | 34 | 1,864, 2,017 | 2,029 | **1:** P10 |
| `cold-udp` | 952926e1 | 45 | 1,588, 1,650 | 1,309 | None |
| `burst-udp` | 952926e1 | 37 | 277, 332 | 1,171 | **7:** P10 |
| `burst-tls` | 952926e1 | 72 | 1,220, 1,453 | 1,341 | **408:** P10, P12 |
| `cold-tls` | 952926e1 | 43 | 1,824, 1,907 | 1,517 | None |
| `burst-udp` | 7f01c8df | 9 | 271, 304 | 1,184 | None |
| `cold-udp` | 7f01c8df | 4 | 1,244, 1,295 | 1,171 | None |
| `burst-tls` | 7f01c8df | 18 | 812, 1,169 | 1,456 | None |
| `cold-tls` | 7f01c8df | 118 | 1,596, 1,754 | 1,251 | **57:** P10 |
| `burst-udp` | 7f01c8df | 224 | 612, 914 | 1,926 | **1,108:** P10, P12 |
| `cold-udp` | 7f01c8df | 334 | 1,684, 1,754 | 1,754 | **1:** P10 |

The last twelve of these have the fixes below, and **no row held in three runs of three.** None broke P8 or P13. The three whose cores waited under 20 s broke nothing, and seven of the other nine broke P10.
Most breaches came outside the failover, many while the matches were still being created. A client was at most 430 ms behind, but for the `burst-udp` that waited 224 s, where it was 1,117.

These are all the later runs, unshortened, in their order, on three machines: five, three and six runs. In each, a script read the kernel's counts for every thread 20 times a second.
All but the two marked "plain" also had probes compiled in. The trials are described under [Fix](#fix). "Behind" is the worst breach of P10 or P12.

| Row | Commit | Trial | Waited, s | Gap p99, max | Join p99 | Violations | Behind |
|---|---|---|---|---|---|---|---|
| `burst-tls` | 34e02f0f | | 36 | 1,172, 1,531 | 1,229 | **44:** P10, P12 | 393 |
| `cold-tls` | 34e02f0f | | 16 | 1,528, 1,666 | 1,504 | None | |
| `burst-udp` | 34e02f0f | | 19 | 262, 276 | 1,488 | None | |
| `burst-tls` | 34e02f0f, plain | | 99 | 1,120, 1,663 | 1,728 | **359:** P10, P12 | 442 |
| `cold-udp` | 34e02f0f, plain | | 34 | 2,064, 2,106 | 1,571 | **6,499:** P8, P10, P12 | **11,568** |
| `burst-tls` | 34e02f0f | Priority, on and off | 3 | 918, 1,273 | 1,514 | None | |
| `burst-tls` | 34e02f0f | The same, and longer pairs | 30 | 1,920, 2,589 | 2,458 | **189:** P8, P10, P12 | 456 |
| `cold-udp` | 34e02f0f | | 19 | 1,428, 1,529 | 1,651 | None | |
| `burst-tls` | 856d1ad6 | Priority | 58 | 1,176, 1,768 | 1,958 | **29:** P10, P12 | 354 |
| `burst-tls` | 856d1ad6 | | 8 | 746, 1,140 | 1,539 | None | |
| `burst-tls` | 856d1ad6 | Priority | 26 | 852, 1,162 | 1,715 | **1:** P10 | 251 |
| `burst-tls` | 856d1ad6 | | 9 | 1,076, 1,287 | 1,194 | None | |
| `burst-tls` | 856d1ad6 | Priority | 12 | 868, 1,293 | 1,350 | **334:** P10, P12 | 523 |
| `burst-tls` | 856d1ad6 | | 33 | 928, 1,424 | 1,549 | **43:** P10, P12 | 296 |

Of the nine that were not trials, **the five whose cores waited under 20 s broke nothing, and the four that waited over 30 s broke P10 and P12.** No row has held in three runs of three.
Every `burst-tls` and `burst-udp` run missed an aim of its workload.

The checker sees only the sampled matches. The probes applied P10's rule to every bot, and in the run that waited 9 s they found 217 players of one node up to 297 ms behind.
In most runs they also found bots up to 743 ms behind just as the crowd left. Bots that are leaving wait in a queue of their own, and we did not separate that wait from the edges'.

One `cold-tls` run at d09cb098, on a machine with no steady share of its cores, had a failover of 6.9 s, and broke P7, P8, P10 and P12. To see whether a later fix was to blame, `cold-tls` was run
in turn, old and new, on one quiet machine. **The new build was no worse, and that row still does not hold in three runs of three.**

| Commit | Waited, s | Longest gap | Join p99 | Violations |
|---|---|---|---|---|
| 34e02f0f | 35; 9; 1 | 2,208; 1,829; 1,532 | 1,766; 1,811; 1,194 | **47:** P8, P10; none; none |
| 6a5aa35d | 32; 2; 1 | 1,955; 1,808; 1,760 | 1,558; 1,600; 1,232 | **11:** P10, P12; none; **1:** P12 |

The last of those waited less than any other run, so not every breach goes with waiting. [The runs after the new data path](../peak-load.md) have an entry of their own, and so do [the traced ones](../traced-bursts.md).

## Cause

Over TLS the machine is nearly full before the fault, so little is left for a core that is taken away. The breaches that remain go with the waiting.

**The late turns wait in the queue of an edge thread that is itself waiting for a core.** We read six clusters of breaches outside the failover, in the probed runs that were not trials. Each hit mostly one or two nodes.
Turns reached those edges at most 45 ms late, and then waited there for 264 to 420 ms, of which pairs account for up to 100. In the 0.5 to 0.7 s around each, the worst edge thread was runnable but not running for 177 to 455 ms.
No core lost more than 70 ms to other machines in that time, so it waited mostly for our own threads: 28 busy ones share 16 cores, which were 85 to 90% busy.

**The `cold-udp` run that fell 11.6 s behind is not explained.** It had no probes. In spells that began before the fault, the replica threads used half as much time again as usual, and the bots a quarter to two thirds more.
The worst came after the measured time, when edge and replica threads were often in uninterruptible sleep. Our script's own analysis then took three times as long as usual. So we suspect that the machine's
memory had become slow, but we have not ruled out an overload that feeds itself. It did not recur in the one later run of that row.

In `cold-tls` with probes, the median client took 490 to 540 ms to notice its silent edge, and 670 to connect again. Of that, it waited 200 to 380 ms in its own bot thread's queue.

**Admission does not see this load, because the four machines are really one.** Each reports the same 16 cores as its own, so the cell counts 64. Its 20 edge threads each used 52 to 58% of a core,
which is just under the 60% at which a cell of four stops. They wanted more, but admission [counts a thread's own time](../admission.md#measured-headroom), and not its wait for a core.

## Fix

Clients no longer race their own handshakes, or [take a slow edge for a dead one](a-slow-edge-was-taken-for-a-dead-one.md). [Searches](spectators-waited-a-minute-for-a-search.md) no longer
collapse, and [a full thread makes time to spare](a-full-thread-left-no-time-to-spare.md).

Two more changes were tried, and neither was kept.

- **Priority.** Replica and log threads run at niceness -5 where they may, so an edge thread beside one gets a quarter of the core. We gave edge threads the same. Switched on and off every 4 s within a run,
  it seemed to help: turns waited over 170 ms in 63 of the edges' sweeps against 108, and in 211 against 374. Left on, it broke P10 in three runs of three, against one of three without it, though two of its runs also waited longer.
  The replica threads then waited about two fifths longer for their cores, so it only moves the shortage.
- **Longer pairs,** for 20 s and not 2, so that a thread does not fall behind each time that it stops. Most breaches of that one run came while the threads were writing pairs, and its failover broke P8.

Admission is unchanged, and took all 12,000 matches each time. By arithmetic, one that knew of the shared cores would stop at about 10 of the 16, which is three quarters of the load over TLS.
These workloads could then not start, since they wait for every match. We did not build it. Nodes that share cores should be given one `--machine`, or cores of their own.

## Test

`scripts/acceptance burst-tls cold-tls`. It needs 32 quiet cores, so `audit/known-issues/run B5` reports the second row and does not judge it.

## Cost

None.
