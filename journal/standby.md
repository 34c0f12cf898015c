# A standby connection

**The problem.** When a player's edge died silently, the player froze for 1.0 to 1.7 s on an 80 ms path, even in an idle
cluster. Players notice about 250 ms. An independent review timed the parts. The client waited 450 ms and a round trip
before it acted, then made three round trips of handshakes, and 20,000 handshakes queued for 3.6 core-seconds. The
election was only 12 to 29 ms of work.

**The choice.** A player keeps a second, idle connection to an edge on another machine (9b0fead).
[docs/protocol.md](../docs/protocol.md#a-standby-connection) has the messages. This entry has the reasons and the figures.
**Over UDP it cuts the gap to about 0.3 s. It misses its targets over TLS and WebSocket, and some of them at 20,000 clients.**

[pushed-turns](pushed-turns.md) has since replaced the quick alarm and its budget, and changed when edges are dialled.

## Options

The figures in this table are the review's model for 20,000 UDP clients at 1% loss, and not runs. We built only the last row.

| Option | Gap p99, ms | Why not, or why |
|---|---|---|
| As it was | 1,297 | |
| Shorter timers | 903 | When it was tried, each false alarm took the seat, and a storm of redials broke P10. |
| Resuming in no round trips, with a fresh key exchange | 654 | The key exchanges still queue. |
| Resuming in no round trips, from a shared secret | 242 | It needs new cryptography of our own, and serves only UDP. |
| A standby that is always sent every turn | 218 | It doubles the packets and the bytes. |
| **An idle standby that is asked when a turn is late** | Not modelled | It needs no new cryptography, and serves every transport. |

TLS 1.3 has a published way to resume in no round trips, but TCP's own handshake comes first, and a browser's WebSocket does
not offer it. We did not build it to compare.

## How it works, and why

- **Asking is separate from moving.** `Fetch` only reads, so a false alarm costs a packet each way. That is why the alarm can
  come 25 ms, plus three times the jitter, after a turn is due. `Hello` takes the seat, and keeps its old, slow timer.
- **An idle standby costs the hosts nothing.** Its edge opens the room's feed at the first `Fetch`, and closes it after a second.
- **An input through the standby counts only if it is the seat's very next one.** The two paths can then neither reorder inputs nor skip one.
- **The same move spreads clients out again.** A client that is away from the first edge of its pass puts its standby there,
  and moves back 5 to 20 s later.
- **Standbys are dialled some seconds after a welcome,** so their handshakes do not compete with clients that have no connection at all.

## What a second path broke

We assumed that a path which only carries copies could break nothing. The simulator found two things that had relied on there being one path.

- **The send window.** A turn that came by the standby freed room in the client's window before the first edge had seen that
  turn. The edge refused the next inputs, and they were lost (seed 77200828, mended in 37f5692).
- **The order of reports and inputs.** An input could overtake a hash report that was stuck on the first connection, so a
  divergence was flagged late (seed 43006825). Recent reports now go ahead of each such input (e6aae76).

An independent review also found that a spectator's standby had a player's rate and priority (6674864).

## On separate machines

Three hosts ran on VMs of their own. The bots were on other VMs, across a path with an MTU of 1500, an 80 ms round trip,
20 ms of jitter and 1% loss each way. Each transport had 60 matches of five, for 125 s. The build was 0db387d with the fix
for the send window. There was one run without faults, and one in which each host in turn was cut off silently for 10 s.

| | UDP | TLS | WebSocket |
|---|---|---|---|
| Gap p99 for each of the three faults, ms | 289, 240, 303 | 422, 604, 870 | 975, 402, 600 |
| Gap p99 over all three, ms | **303** | **870** | **975** |
| Its target, ms | 350 | 600 | 600 |
| Smooth player-minutes without faults | 100% | 71% | 69% |
| Command p99 without faults, ms | 211 | 331 | 328 |

Before standbys, no TCP player had a smooth minute on this path. The aim was 90%. A turn that is lost on the first connection
now makes a gap of 220 to 260 ms, and a minute stops being smooth at 250. The margin, a round trip and the period add up to just that.

Each fault hit about 100 players, so its p99 is the worst one or two. We did not trace those. They either lost TCP packets on the
standby too, or had no standby at that moment, as happens for a few seconds after every move.

The checker passed both UDP runs. In three of the four others it found one breach of P10 (keeps the rate), by a player who was 274 to
289 ms behind. Those records do not declare the path's delay, so the checker allowed nothing for it.

## With 20,000 clients

**Neither test at this size passes.**

**On one machine,** servers and 82,000 bots shared 32 cores. The workloads were cut to 26 s, with the fault at 14 s.
These are all the runs at ec26814. Bold figures miss their bounds.

| | `burst-udp.toml`, two runs | `burst-tls.toml`, one run |
|---|---|---|
| Gap p99, ms (bounds 300 and 600) | 268, **306** | **1,212** |
| Bystanders' longest gap, ms | **308, 337** | **663** |
| Bystanders' command p99, ms | **218, 244** | **320** |
| Spectators' join p99, ms | **4,147, 4,186** | **5,158** |
| µs a match-turn | 97, 102 | 128 |
| Violations | 0, 0 | **512**, of P10 and P12 |

The machine is full, so bystanders wait behind the failover's work. An earlier build (9b0fead), with the old election timers and more
redundancy, had gaps of 524 and 526 ms over UDP, broke P10 about 530,000 times, and timed out in its third run.

The slow joins are not overload, since they take 3.1 s at a hundredth of the size. The load tester's matchmaker waits 3 s for the
dead host's API before it asks another. We left that timeout alone.

**On separate machines,** we put 3,030 matches and 19,868 UDP players on the three hosts above, and cut off the one that was set to lead.
The gap's p99 was **13 s**, and P7, P8 and P10 were broken. No turn was wrong. The VMs' virtual network could not carry so many small
packets. Over the run, each host's interface dropped 9 to 23% of all that it was given, the hosts' own traffic shared that interface, and there
were 42 unplanned elections. Three replays were also counted as missing, because the tester kept asking the host that was still cut off.

So the run does not measure the standby, but it does show a weakness. Admission counts connections, and not what a network or a
processor can carry. Hedges and redials then add packets just when packets are being dropped. That should be the next thing to mend.

## Standbys made an overload worse

`steady.toml` over UDP lets 15,000 players join in 3 s. On 8 cores, shared with the bots, that broke P10 before the measured
time began, and it had not before standbys. The bots' threads were full and the edges' nearly so. Standbys doubled the handshakes,
and we suspected that late turns then caused hedges, which made turns later still. These are the violations in two alternating
runs on each of two VMs, with 3,300 and 3,000 matches.

| Client | One VM | A slower one |
|---|---|---|
| As first built | 1,077 and 1,000 | 1,778 and 1,354 |
| With a budget for alarms: two at once, and then one every 3 s | 141 and 1,208 | 1,348 and 8 |
| **And with the first standby dialled after 1 to 10 s** | 0 and 0 | 26 and 1,351 |

We kept both. The wider spread does most of the good, and the budget alone is not shown to help. Neither is a cure: the slower VM
also broke P10 with standbys off (25 violations), and so did every build with 4,300 matches on a third VM. The price is that a
player may have no standby for its first 10 s. The other figures in this entry are from before this change.

## What a standby costs

These are alternating runs of `steady.toml` with 1,000 matches of five, for 25 s, on 8-core VMs at ad9b604. The two UDP rows
are from different VMs.

| | Without | With |
|---|---|---|
| UDP, µs a match-turn | 91.5, 93.2, 94.7 | 97.4, 104.5, 104.8 |
| UDP again | 70.6, 65.4, 61.7 | 67.1, 75.7, 67.2 |
| TLS, µs a match-turn | 89.2, 95.8, 101.9 | 97.2, 92.1, 106.2 |
| UDP, memory in MB | 228 to 251 | 245 to 258 |
| TLS, memory in MB | 262 to 263 | 290 to 316 |
| UDP, bytes a player-turn | 98.3 | 100.8 |
| TLS, bytes a player-turn | 131.7 | 135.8 |
| UDP, descriptors | 145 | 145 |
| TLS, descriptors | 5,142 | 10,142 |

So a standby costs about 3% more bytes, and 3 to 10% more processor time. It takes about 3 KB over UDP, and 9 KB and a descriptor
over TLS. Part of the processor time is handshakes, which fall inside so short a run.

## Left undone

- After a reset, as opposed to silence, the game is told of an interruption even if a standby is ready.
- A client returns to its first edge about twice a minute even if that edge is lastingly slow.
- A new pass does not change which edge a client returns to.
- We did not measure 20,000 clients reconnecting with standbys off over UDP or TLS.
