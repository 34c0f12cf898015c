# What a match-turn costs edges and clients

**The problem.** 0.4 made a match-turn about 5% dearer, mostly for lean turns, and the burst over TLS nearly fills both the servers' cores and the bots'.

**The result.** Six small changes take 1 to 5% off an edge thread, and 3 to 4% off the bots. Neither the wire nor a bot's checks have changed. We found nothing larger.

## How each change was measured

The machine had a load of 35 to 100 on 32 cores, and no counters of instructions, so two runs differed by far more than any one change.
A trial build therefore had a switch for each change, and drew all the switches anew every 200 ms. We fitted a thread's samples outside the kernel
in each such slot to the switches, and to its samples in the kernel, which stand for the noise.

The scene was 1,800 or 2,000 of the burst's matches on 8 cores, with three hosts, three sidecars and no fault, for 50 to 90 s. Each figure is one run,
and is the change in per cent of the thread's whole time. The standard errors are about 0.2 for an edge and 0.3 for the bots over TLS, and twice that over UDP.
A switch that only the bots had once seemed to save the edges 0.8, so the true errors are larger.

| Change | Whose gain | TLS | TLS | UDP | Kept |
|---|---|---|---|---|---|
| An edge prefetches the connection, the unsaved inputs and the encoder's entry of each input's sender | The product's | −1.3 | −0.7 | −0.9 | yes |
| It loads the next players' TLS sessions during each `send`, and not 16 at a time before them | The product's | −1.9 | −0.3 | | yes |
| It loads the connections of a poll's events together | | −0.4 | −0.1 | | no |
| It prefetches the feeds of queued fan-outs | | −0.2 | | | no |
| The SDK hashes a lean turn once, and not twice | The product's | −0.6 | −0.7 | +0.9 | yes |
| It rebuilds lean turns in a buffer that it keeps | The product's | −1.0 | −1.0 | −1.5 | yes |
| It keeps an input of up to 46 bytes in place, and so does the bot | Both | −0.4 | −0.9 | −1.0 | yes |
| It keeps the buffer of its last write for the next | | −0.4 | −0.1 | +0.2 | no |
| A bot prefetches the lists of its connection's decoder | The load tester's | −1.2 | −0.4 | −0.9 | yes |
| And the end of each seat's history | | −0.3 | | | no |
| The next bots are loaded with hints during a bot's system calls | | | +4.3 | +6.2 | no |
| The same with hints for the second cache | | | +1.9 | +0.1 | no |

In the last two runs, half of all hints were for the second cache, which cost the edges 2.0 over TLS and may have hidden some of the gains of prefetching.
The burst's payloads are random, so an edge soon stops packing them. The prefetch of a seat's history was therefore not measured.
A game has one session, whose memory is warm, so it gains less than a bot does.

## All together, and huge pages

Four cells ran at once on an otherwise idle machine with 32 cores, each with 2,000 matches. There was one run for each transport, of which 20 s were measured. Times are µs a match-turn.

| | Build | Edges | Replicas | Bots | Servers' memory, MB | Bots' memory |
|---|---|---|---|---|---|---|
| TLS | 7da5f99f | 103.0 | 29.4 | 141.6 | 802 | 598 |
| | d06fb3f1, before these changes | 104.5 | 30.7 | 144.3 | 807 | 594 |
| | With them | 99.5 | 29.3 | 138.1 | 792 | 603 |
| | And with `MIMALLOC_ALLOW_THP=2` | 99.0 | 27.1 | 132.6 | 1,002 | 829 |
| UDP | 7da5f99f | 76.3 | 28.7 | 102.4 | 799 | 562 |
| | d06fb3f1 | 77.4 | 28.8 | 103.8 | 812 | 569 |
| | With the changes | 73.7 | 28.2 | 100.4 | 794 | 569 |
| | And with huge pages | 72.1 | 25.3 | 93.9 | 1,071 | 801 |

The replicas' code is the same in the second and third rows, so their 2 to 5% shows the noise, and the edges' 5% may be too high. The switches add up to 1 to 3% there.
Nothing was pinned, and every cell's bots were up to 0.4 to 2.5 s late and counted hundreds of violations. We did not trace that. These runs say nothing of latency.

Huge pages saved the servers 2 to 3% and the bots 4 to 6%, for 26 to 41% more memory. On this virtual machine the first touch of one took 5 ms, and 10 at worst, against 0.7 ms for as many small pages.
The scene had no failover, in which a thread takes new memory quickly, so these runs do not justify turning them on.

## Reordering a bot's work

A bot's turn takes 8 to 9 µs outside the kernel. Loading its hundred or so cache lines is about a quarter of that, and no other function has over a fourteenth.
We guessed that each system call pushes the bot's code out of the first cache, and so made a group's calls first. [The patch](cost-of-a-turn.patch) has that and three other switches, and applies to c561b3aa.

| Change in the bots' whole time, per cent | TLS | UDP |
|---|---|---|
| All of a group's reads first, and then its steps | −0.2 | −1.8 |
| Groups of 4 and not 8 | −0.7 | −0.6 |
| On a turn, only the receiving half of the transport is prefetched | +2.2 | +1.4 |
| All three | −1.8 | +0.3 |

Those are one run each on an idle machine, with standard errors of 1.1 and 1.5. Groups of 24, and driving all of a group's sessions before any plays, showed no gain on a busy one, where the errors were 4.
None was kept. What is left to try is to move a session's rarely used fields behind a pointer, which might save 4 to 5%.

## What a player's turn takes

These were counted in a network namespace of their own, with 2,000 matches. Players sent 0.23 inputs a turn.

| For each player-turn | TLS | UDP |
|---|---|---|
| Packets, with the servers' own | 2.50, of which 1.20 are bare acknowledgements | 1.40 |
| The edge's writes | 0.98 | 0.03 |
| Its reads | 0.28 | 0.01 |
| Its polls, timers and sleeps | 0.03 | 0.02 |
| Its `getsockopt` calls, half of them for standbys | 0.04 | |
| A bot's reads | 0.97 | 1.98 |
| Its writes: inputs, 0.02 pings of the standby, reports, and over UDP acknowledgements | 0.27 | 0.33 |
| Wake-ups by edges and bots | 0.01 | 0.01 |
| Kernel timers that expire on their threads | 0.79 | 0 |
| The kernel's share of an edge thread, and of the bots | 78%, 60% | 66%, 40% |

**Over TLS nearly every call carries a turn or an input, so the kernel's part is the floor.** An edge is within 1.3 times that, and the bots within 1.7.

- Linux arms a timer to delay the acknowledgement of nearly every turn. The client's read then sends it, and the timer expires for nothing.
  Only [acknowledging at once](cpu.md) avoids the timer, and on loopback that moves more work to the edges than it saves them.
- The largest symbol of an edge is the end of the kernel's sections without interrupts, at 7 to 8%. We take most of that to be telling the bots' pollers, which a real edge does not do.
- Not counting standbys' bytes every 5 s would save an edge about 0.4%, but the metric of egress would be wrong for longer. It was not built.
- A UDP client's second read finds nothing. `recvmmsg` would save only the entry to the kernel, which we put at 1 to 2%. It was not built.

## Wrong guesses

- **That the accounting added after 0.4 costs something.** The filter of `thinning.rs` is attached only in overload, and `sheddable.rs` reads the clock for each pass or batch, not for each packet.
  A replica thread asks for its processor time about 900 times a second, which is about 0.2% of it. All reads of the clock are 0.3% of an edge. So none was removed.
- **That what hid an edge's waits would hide a bot's.** An edge asks for a dozen lines before each call, and a bot for about ninety. The processor seems to drop most of those, as [it did in groups](cold-clients.md).
- **That a function's share of a profile is what removing it gains.** The allocator had 5.6% of the bots in one profile. Much of such waiting only moves to whoever touches the memory next.
