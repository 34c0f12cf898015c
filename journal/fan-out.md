# A room's turn as the edge's unit of work

**The problem.** An edge thread spent about 26 µs of each match-turn outside the kernel, where a prototype that did only the
essential work spent 2.6. Half of that was ours alone, neither transport nor cipher. Each seat's turn was queued, timed, built and written by
itself, through three tables that no cache held. The largest single function was the sweep: it visited every player and every standby twice a
turn, and nearly always found nothing to do.

## The design

- **The fan-out.** A room is queued once. Its seats lie side by side in its feed, 32 bytes each, as cursors into the ring. One task takes up to 64
  seats of consecutive rooms, and copies each room's turn once. A room of 160 seats takes three tasks, so a time slice still ends on time.
- **Settled connections.** One that needs nothing but the next turn has a deadline in a dense array. The sweep reads only that array, and the fan-out never
  looks at the connection. A feed is settled in the same way, until its turn is overdue, and it then has its players visited.
- **Borrowing a connection to change it unsettles it.** We weighed having each notice, block and withdrawal say so itself. But a forgotten
  call would then let a turn overtake a notice. This way a mistake costs only time, except at the few quiet borrows: reads, inputs, reports, receipts and advice.
- **Receipts and advice go with the fan-out.** One write in ten has a receipt. Advice changes just after a host dies, which is the worst moment to send everyone the slow way.
- **Inputs over UDP skip the scheduler,** if they are under 257 bytes and their player is at most 5 ms ahead of its meter. A flood is queued and timed as before, after about 25 messages.

## What each change gave

`scripts/wire udp --seconds 7 --perf`, 1,250 matches, without link-time optimisation, on eight cores of a machine whose other 24 were overloaded.
The figures are the edge threads' µs a match-turn, by the symbol of each sample. *Edge* is `core/edge` and `server/edge`, and *codecs* are the protocol and prefetch crates.
Every run is here, and the kernel's column shows the noise.

| Build | Sweep | Edge | Codecs | UDP | Cipher | Copies and the rest | Kernel | Whole thread |
|---|---|---|---|---|---|---|---|---|
| Before (3b64d74d) | 3.4, 3.2 | 6.2, 6.1 | 2.3, 2.3 | 5.9, 6.0 | 2.9, 3.2 | 5.8, 5.7 | 23.9, 25.0 | 53.3, 54.5 |
| Fan-out and settling | **0.1, 0.2** | **4.1, 4.1** | 1.4, 1.6 | 6.5, 6.2 | 2.6, 2.3 | 4.2, 4.1 | 21.9, 22.9 | 43.5, 44.8 |
| And no queue to or from UDP | 0.2, 0.1, 0.2 | **3.9, 3.0, 3.3** | 1.3, 1.4, 1.3 | **5.5, 4.2, 5.0** | 2.3, 2.0, 2.1 | 3.3, 2.5, 2.9 | 25.0, 20.9, 22.7 | 44.7, 36.9, 40.3 |
| And prefetching for receipts | 0.2 | 3.3 | 1.4 | 5.5 | 2.2 | 3.4 | 24.2 | 42.5 |

The second row also has changes to the codecs, the transport and the link to the edge's own host, so only its first two columns are this design's.
The last change took `on_receipt` out of the dozen dearest functions, but its gain is within the noise. One run of the third row missed the bound on command p99, with 140 ms.
Bytes for a player-turn stayed at 100. Memory for a match was 149 and 150 KB before, 145 and 149 in the second row, and 147 to 165 after it.

With four matches of 160 seats at 60 turns a second, one run of the first and the last build gave 1,172 and 1,012 µs, and a command p99 of 35 and 26 ms.
The hosts' memory rose from 126 to 139 MB there, and we did not find why. Over TLS, with 1,250 matches, one run of each gave 76.8 and 52.1 µs.

The bursts were run once each on those eight cores, cut to 24 s. They show little, since the bots themselves were late. Times are in ms.

| Build and size | Gap p99 | Bystanders' gap, command p99 | Bots late at most | Promises broken |
|---|---|---|---|---|
| First, UDP, a fifth | 338 | 347, 212 | 286 | None |
| Last, UDP, a fifth | 272 | 158, 120 | 62 | P10 |
| Last, TLS, 15% | 291 | 281, 198 | 152 | P10 |

The breaches of P10 that we looked at came while matches were still being created, over 30 s before the fault, and in most sampled rooms at once. We did not trace them.

## The distance that is left

**The aim of 3 µs for all of the thread's own code is missed.** The sweep and the edge went from 9.4 to 3.5, and everything outside the kernel from 26 to 15.

What is left of the edge is still waiting for memory. A turn touches a feed, two buffers of its ring and three small tables. An input touches a connection,
its player and three buffers, about 14 cache lines in six places, and loading those is now the dearest function. A room and its seats could be a dozen adjacent
lines, which would take about 0.5 µs. That needs unsaved inputs, and the transport's state, to be held in the seat. We did not try either.

A node with several edge threads still spreads a room's players over them, and each pays the room's part. [edge-scheduler.md](edge-scheduler.md) removed the code that
gathered them when a room's part was small. It may be worth more now. Spectators and active standbys still get a write each.

## What went wrong

Two of the simulator's tests of a crowd at full edges failed with the first version, with bystanders 250 to 272 ms behind.

- **A seat that needed its own write waited twice:** once with its room, and again at the back of the queue. It now goes to the front. That mended one test.
- **Queueing by connection had merged writes for free.** A `Pong` or an `Alive` now had a write besides the room's, which could take the next turn alone
  and undo the pairing. The sweep now leaves a player whose room is queued, and a write that is put first cancels the one behind it. Those two together mended the other.
