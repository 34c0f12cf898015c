# What a match-turn costs edges and clients

**The problem.** 0.4 made a match-turn about 5% dearer, mostly for lean turns, and the burst over TLS nearly fills both the servers' cores and the bots'.

**The result.** Six small changes take about 2% off an edge thread and 3% off the bots. Neither the wire nor a bot's checks have changed.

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
A game has one session, whose memory is warm, so it gains less than a bot does.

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
- The largest symbol of an edge is the end of the kernel's sections without interrupts, at 7 to 8%. Most of that is telling the bots' pollers, which a real edge does not do.
- Not counting standbys' bytes every 5 s would save an edge about 0.4%, but the metric of egress would be wrong for longer. It was not built.
- A UDP client's second read finds nothing. `recvmmsg` would save only the entry to the kernel, which we put at 1 to 2%. It was not built.

## Wrong guesses

- **That the accounting added after 0.4 costs something.** The filter of `thinning.rs` is attached only in overload, and `sheddable.rs` reads the clock for each pass or batch, not for each packet.
  A replica thread asks for its processor time about 900 times a second, which is about 0.2% of it. All reads of the clock are 0.3% of an edge. So none was removed.
- **That what hid an edge's waits would hide a bot's.** An edge asks for a dozen lines before each call, and a bot for about ninety. The processor seems to drop most of those, as [it did in groups](cold-clients.md).
- **That a function's share of a profile is what removing it gains.** The allocator had 5.6% of the bots in one profile. Much of such waiting only moves to whoever touches the memory next.
