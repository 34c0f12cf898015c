# One scheduler, one meter and one gate at the edge

**The problem.** An edge's overload control had grown by one patch for each run that failed. An independent review
counted 22 mechanisms and 148 constants on a turn's path. Several of them spent the same 250 ms of P10 (keeps the rate)
without knowing of each other. Most lived in the driver, so the simulator ran none of them, and five could be unplugged
with every test still passing. One address with no ticket could slow UDP joins 45-fold.

**The choice.** All of the policy is now in `crates/core/edge`, in three parts (115c453). The driver only does the work
that the core hands it, and says how long that took.

| Part | What it decides | What it replaced |
|---|---|---|
| Scheduler | What a thread does next | Lanes, budgets, sending turns in pairs |
| Meter | When a connection may be read again | Separate limits in TLS, WebSocket and the core |
| Gate | Whose handshake comes next | One waiting room for each transport |

## The scheduler

Work has a class and a deadline. We considered three rules for choosing it. Only the last was built.

- **Strictly by class** starves reconnecting players on a thread that live turns fill. [overload.md](overload.md) measured
  that as gaps of over 3 s.
- **Earliest deadline first** treats a flood like everything else once all work is late, which is just when classes matter.
- **Both, in turn.** A thread works in slices of 6 ms. The first half goes by class, and the second goes first to any
  class with overdue work.

Sending turns in pairs needed no mechanism of its own. A queued write names only a connection, and carries all that the
client is owed when its time comes. A turn may wait 110 ms, a little over a period, so a full thread sends two in a packet.

**A wrong guess.** We first gave connecting clients a deadline of 300 ms, since P8 (failover within 2 s) allows them much
more. The simulated burst then never ended. The SDK dials a second edge after 250 ms, so each reconnect made two, which
displaced each other and kept the edges full. The deadline is now 150 ms, and an edge does no more work for a client
that has hung up. A server's deadline has to be shorter than its clients' timer for retrying.

## The meter and the gate

The meter charges raw bytes, below TLS and WebSocket, and the processor time of each read. So padding and empty frames need
no rules of their own. A connection that is over its limit is left unread and never closed, because honest players send
their biggest bursts just after a failover.

The gate has no fixed rate for an address, because a carrier's NAT hides thousands of honest players who reconnect together.
Addresses take turns instead, and one that keeps handshaking without showing a ticket drops to the lowest class.

The simulator now charges edges for their work (`crates/testing/sim/tests/load.rs`). These are simulated times.

| Scenario | Those who are connecting | Everybody else's turns |
|---|---|---|
| 20,000 handshakes a second from one address | A spectator is in within 83 ms | At most 106 ms behind |
| A crowd reconnects to full edges | At most 1,566 ms late | At most 158 ms behind |

We did not time a join under a flood on real processes.

## What was removed

Each of these had to show a gain outside the noise in order to stay. The runs are `steady.toml` over TLS, with 5,000 matches
and three threads a host, alternating on a quiet machine. Each row also lacks everything above it.

| Build | Commit | µs a match-turn | Memory, MB |
|---|---|---|---|
| Before | b2d3620 | 74.1, 74.7, 77.5 | 657 to 663 |
| Without the edges' own poller and the SDK's prefetching | a3e371a | 74.3, 74.3, 77.8 | |
| Without the server's prefetching | 077cc44 | 73.1, 78.0, 77.2 | |
| Without moving a match's players to one thread | e142b78 | 71.9, 77.0, 79.8 | 691 to 713 |
| With rustls's ordinary interface, and not our own driver | 5b55ff2 | 74.5, 80.7, 78.3 | 799 to 821 |
| With the scheduler, waking only on a tick | | 77.0, 80.1, 77.3 | |

No step is outside the noise in processor time, so all four went. Together they may cost 3 to 4%, and they do cost 22% more
memory over TLS. Waking only on a tick raised the command p99 from 111 ms to 115, so a thread again wakes for its hosts' turns.

## What it cost in a burst

These are runs of `burst.toml` over TCP, cut to 26 s, with standbys off. The later build also has the edge's side of standbys.

| | Before (b2d3620) | After (9b0fead) |
|---|---|---|
| Gap p99, ms | 790, 766 | 826, 896 |
| Bystanders' longest gap, ms | 209, 156 | 209, 214 |
| Bystanders' command p99, ms (bound: 130) | 122, 120 | **142, 138** |
| µs a match-turn | 92.4, 91.1 | **99.7, 100.3** |
| Memory, GB | 4.0 | 4.4 |

A third pair is left out of the table. Its virtual cores waited 373 and 693 s for physical ones, and both builds broke P10
(1,563 and 1,213 violations, with gaps of 1,040 and 936 ms at p99).

**So the aim of being no worse, with processor time within 5%, was missed.** The burst costs 9% more, and bystanders' commands
miss their bound. We did not find which removal is to blame. Our guess is that prefetching and keeping a match on one thread
mattered at 82,000 connections, where nothing fits in a cache, although they did not at 25,000. The experiment above should
have been run at that size.

The turn's path did not halve either. [readability.md](readability.md) has the counts.
