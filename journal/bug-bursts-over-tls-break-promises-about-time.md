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
Only players with a standby are now, and **only `cold-tls` has been run so,** at e9a22610. It may bring back some of the needless moves.

`cold-tls` was then run in turn, old and new, on one such machine. **Joins have become much slower,** and the gaps have not changed. By the table above, the
change came after 7b76161d. We have not found which it was.

| Commit | Waited, s | Longest gap | Join p99 | Violations |
|---|---|---|---|---|
| 523b1cd | 140; 8; 76 | 17,485; 2,768; 3,262 | 14,438; 2,669; 2,534 | 32,413; 1,765; 6,690. P8, P10 and P12, and in the first also P7 and P13 |
| e9a22610 | 13; 5; 23 | 2,479; 3,354; 3,065 | **44,237; 49,050; 77,824** | 1,742; 5,235; 6,809. P8, P10, P12 and P13 |

## Cause

Over TLS the machine is full before the fault. The servers' 16 cores were 90 to 100% busy and the bots' about 85 to 95%, against about 80% and 60% over UDP.
P10 broke before the fault in all six runs, and the first cases were players'. In `cold-tls` both sides were then over 90% busy for 1.5 s of handshakes,
which come after the half second that it takes to notice a silent edge. A reconnecting bot also waited up to 190 to 400 ms at a time in its own thread's queue.

We did not find out whether the late spectators wait for their edges or for the bots' threads. Nor did we measure each of the edge's fixes by itself,
so one of them may have made these rows worse: the review's runs of 523b1cd had shorter gaps over TLS, on other machines.

## Fix

Clients no longer race their own handshakes, and from e1d95c1f on they did not [take a slow edge for a dead one](bug-a-slow-edge-was-taken-for-a-dead-one.md), which now holds only for players with a standby.
`burst-tls` did not collapse in the two runs after that, and moved only as many as lost their edge. What is left seems to need less processor time for each TLS client, or more cores.
Admission took all 12,000 matches each time.

## Test

`scripts/acceptance burst-tls cold-tls`. It needs 32 quiet cores, so `audit/known-issues/run B5` reports the second row and does not judge it.

## Cost

None.
