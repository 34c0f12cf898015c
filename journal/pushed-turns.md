# Pushed turns, and no storms

**The problem.** Near capacity, the standby's own remedies fed the overload. An independent review counted about 50,000 alarms in
a second when 9,000 players were hit. A full edge may hold a turn for 110 ms, but clients raised the alarm after 25, and their
`Fetch`es were read before anybody's turns. Clients also dialled a dead machine again every 12 s. At full size, both bursts broke P10.
The review's prototypes cured that, and this entry is about the design that came from them. [standby](standby.md) has the earlier one.

**The rule.** When a cell is short of something, nothing that a client does may ask for more of it.

## The servers say when a machine is dead

One client cannot tell a dead edge from a busy one until a busy one would have answered. The hosts can, in 100 ms and once for everybody.
So a standby names its primary's node (`Watch`), and when that node is suspected, the standby's edge pushes turns for a second.

| What is watched | Why, or why not |
|---|---|
| The leader of the player's match, as in the prototype | It misses a gateway, and pushes needlessly when only a leader dies. |
| Hosts, by the heartbeats that they already exchange | It misses a gateway. |
| **Every edge that has players, by a heartbeat to each host of its cell** | One rule covers hosts and gateways, and it watches the very thing that players depend on. |

We built only the last. A node is suspected when all its threads are silent, so one busy thread raises no alarm. The price is a
message every 25 ms on each upstream connection, which shares a packet with inputs where there are any. A false suspicion doubles
one node's turns for a second, at most once in 10 s, and takes nobody's seat.

The client's own alarm remains for what no server sees. It comes after 140 ms. Its budget is gone, and so are repeated fetches,
which a reliable stream never needed. A standby is now read with turns, and not before them.

## Dials

A client leaves an edge alone for 15 to 35 s once it has failed or refused a standby. The prototype waited 20 to 60 s, which would
break the promise that clients are home within a minute of an edge's return. Every new standby waits 1 to 10 s, and a first join
gives its first edge 900 ms.

The simulator found one more waste. A standby that had been sent `Hello` was given up after 900 ms, like a dial that has not connected.
In an overload, players so threw away the connections that they had, and queued for new handshakes. One waited 14 s for a turn (`--overload`,
seed 1028). Such a standby now gets the 4 s of any connected attempt, and everybody in that seed is well 4.3 s after the load falls.

We hoped that without the quick alarm, first standbys could be opened within 5 s again. They cannot. These are the violations in three
alternating runs, in which 10,000 UDP players joined on three cores that they shared with the servers.

| First standby after | Violations |
|---|---|
| 1 to 5 s | 157, 115, 100 |
| **1 to 10 s** | 30, 3, 0 |

So a player may still have no standby for its first 10 s, and the simulator's test of a silent edge still cuts the power after that.

## The bursts

These are single runs of 90 s on 11 cores of a busy machine, with the fault and the return at their usual times. The marathons were
only 2,000 turns old. Each run held every promise.

| | Players hit | Gap p99, longest, ms | Bystanders' gap, command p99, ms |
|---|---|---|---|
| `burst-udp.toml` at a quarter of its size | 5,062 | 193, 196 | 173, 130 |
| `burst-tls.toml` at 0.22, with bots up to 248 ms late | 4,478 | 261, 297 | 246, 210 |
| `burst-udp.toml` at a quarter, for 45 s, with standbys off | 5,092 | 1,010, 1,071 | 261, 170 |

Two runs at a third of the size broke P10 before their faults, while builds shared those cores. They measure nothing else.

## At full size, one of our own remedies was a storm

With [cheaper turns](prefetching.md), `burst-udp.toml` held every promise, but `burst-tls.toml` collapsed before its fault. Its profile
showed key exchanges 24 s into the run, when every client should long have had its standby. The cause was the rule that
[keeps clients from returning](returning-host.md) to an edge that is behind. The edge could not tell who meant to return, so it dismissed
every standby of the last 30 s, and refused new ones after paying for their handshakes. Each client then tried the next edge, about every 5 s.
Those handshakes kept every edge behind.

A client now says that it means to return, with `Return` in place of `Standby`, and only those are turned away. An idle standby
costs less than refusing it. We thought of making clients back off instead, but that would still pay for each refusal, and leave players
without standbys just when they need them.

| `burst-tls.toml`, one run each | Violations | Elections without a fault | Gap p99, longest, ms | Join p99, ms |
|---|---|---|---|---|
| Every recent standby is dismissed | 25,906 | 85 | 5,952, 8,127 | 22,016 |
| **Only those who are returning** | 0 | 0 | 406, 1,213 | 1,747 |

The second run also had the prefetching of [cold-clients.md](cold-clients.md), so the table overstates this one change. Neither the simulator nor the runs at a quarter of the
size found the storm, because their edges were never behind for long while standbys were being opened.

**The move itself was the last peak.** All 20,000 clients took their edge for dead in the same period, and their `Hello`s filled both
sides for 200 ms. A client that is being pushed turns has no reason to hurry, so it now waits up to 300 ms longer at random. In one
run each of `burst-udp.toml`, the bystanders' longest gap fell from 224 to 193 ms, and their command p99 from 146 to 138.

An independent review then found the same loop in two smaller forms. Standbys that timed out, or that a full edge refused, were still dialled
every few seconds for ever, so that wait now doubles. And an edge could resend every player's whole burst of hash reports at each change of leader, until its connection
overflowed and it began again, so that is now limited.

**The TLS run above was a lucky one.** Four later runs at full size all broke promises, and in each the bots ran 0.6 s late or more. An edge that is behind
can send turns in pairs, but nothing sheds a bot's load. Worse, the SDK added to it. It read its sockets before it took an edge for dead, but not before it
hedged, so a busy program asked its standby for turns that were already waiting in its own socket. It now reads first.

That was not enough. On a contended machine the TLS burst still collapses, with tens of thousands of extra reconnects, and we have not found what keeps that going. With only the
servers short of time, a small TLS cell [bends and recovers](congestion.md). So the next place to look is what clients do when they and the edges are late together.

Over UDP, a few spectators still see a gap of 0.4 to 0.8 s in some runs, while clients are returning home. One guess is that a spectator who has just moved needs a page of old turns, which is
served in the lowest class. In the one history that we studied, though, whole edge threads seemed to stall.

Two thirds of the bots' time is the kernel's TCP. We estimate that a record layer of our own would save another 9% on each side, and did not build it.
[performance.md](past-measurements.md#at-peak-load) has the runs.

## Lossy TCP

On a path of 80 ms, a lost TCP packet makes a gap of about 290 ms. The quick alarm hid most of those, and the slow one hides none.
So the standby carries every turn of a player whose path has lost one. The hard part is to tell loss from overload, which also
makes turns late. A loss is alone among punctual turns, and the next turn comes close behind it. Overload makes one turn late
after another, and after an election the next turn takes a whole period. As a last defence, an edge that is not keeping up stops
serving such standbys.

These are runs of `scripts/wire tls --path internet --loss 1`, with 150 or 200 players.

| Client | Minutes | Smooth | Command p99, ms | Bytes a player-turn |
|---|---|---|---|---|
| The quick alarm alone | 2 | 43% | 315 | 145 |
| Every turn, from the second stall | 2 | 50%, 51% | 201, 204 | 260 |
| **Every turn, from the first stall between calm seconds** | 3 | **73%** | 200 | 273 |

The second row is the commit "Let the standby carry every turn of a path that loses TCP packets". We had guessed that most stalls
would be too short to notice, so that waiting for two would cost little. Nearly every one is long enough to spoil its minute.

**The aim of 85% is missed in a short run.** The stall that reveals a path is itself a hitch, so about half of first minutes are rough.
After the first minute, the 96 players whose records were kept had 24 long gaps in two minutes, so about 88% of later minutes are smooth.
Carrying every turn from the start would hide the first stall, but it would double the traffic of every browser player just when
matches begin, so we did not build it.

Between separate VMs, at 80 ms with 20 ms of jitter and 1% loss, 990 players on each transport played for four minutes. 86% of their minutes were smooth over
TLS, 84% over WebSocket and 99% over UDP. One UDP player broke P10 once, in its match's first seconds.
