# Load moves only to where there is room

**Problem.** A cell has four ways of moving players: a drain, shunning, the return home, and balancing. None asked whether the receiver had room.
A rolling restart put a full cell's players on one host, a replaced host stayed empty while 13,000 players made 23,000 moves between the others,
a full gateway was shunned by idle hosts, and in [the rehearsal](dress-rehearsal.md) moving clients off shunned hosts nearly doubled the p99.

## Does each remedy earn its place?

**All three stay.** In the simulator each edge has 48 players. The figures count turns that were over 30 ms late outside failovers, in two runs: over a stream, and over UDP.

| One of four hosts is starved for 10 s | Shunning off | On |
|---|---|---|
| Edges about 35% busy, 45% stolen | 263, 172 | 37, 0 |
| 35% busy, 70% stolen | 567, 717 | 54, 0 |
| 65% busy, 45% stolen | 598, 183 | 42, 28 |
| 80% busy, 45% stolen | 913, 1,204 | 254, 108 |

| Three hosts, about 55% busy. One dies and returns, and a minute later another dies | Returning home off | On |
|---|---|---|
| Late turns | 2,451, 8,551 | 93, 1,829 |

- **Wrong guess: shunning harms any busy cell.** Where a machine's time is the edge's alone, it helped at every load. It harms where something else has filled the machine, which no thread's own figures show, and which the simulator lacks.
  So the new rule of room changed none of the figures above.
- **On 20 real two-core machines,** with the older rule of [unsteady peers](crowded-cells.md), hardly a client moved, and switching shunning and balancing off changed nothing that could be measured.
  One verdict did shed its clients, and took its cell's p99 from 120 to 300 ms for some seconds. So that rule stays, and the new one is added to it.
- **Balancing was in effect off in a full cell,** since any late node restarted the players' minute of waiting. A replacement had 5 of 13,700 players after 130 s. The runs below have it on.
- **`starved` on real processes showed nothing,** at a third of its size on a machine with a load of 30 to 110. The hit players' p99 was 172 ms with no shunning, 158 with moves, and 239 with verdicts but no moves, while the bots were 119, 153 and 315 ms late. It needs a quiet machine.

## What room means

| Remedy | The rule |
|---|---|
| A verdict | A node that uses 70% of its cores, or of one thread, has lost less than a third of its time, and is not slow |
| Moving a shunned node's clients | Every peer's and gateway's cores must stay under 90% busy with its share, and its threads under 95%. Once there has been room, the verdict keeps it, or the crowd's own load would call it back |
| Balancing | Only the receiver must have time. A late sender is a reason to move |
| A drain | Each `Move` leaves out the edges that have 500 players a thread more than the emptiest, and a client takes its standby only if that is listed. The `Move`s take up to 3 s |
| A restart | Standbys return to their own edge, 1 to 10 s after it is up. `health` and `drain` wait until it has 80% of its share, if the others would be crowded, and for 3 minutes at most |
| A replacement | Players learn the new addresses from a `Home` that names their present edge, and do not move |

Nodes gossip the use of their processors, which needs format 5. A cell in format 4 goes by its threads alone.

| Other option | Why not |
|---|---|
| A thread's wait for a core, as the sign of a full machine | On one core an edge also waits for its own replica thread, so a cell with room would look full |
| Leaving out time at a low priority | The league's bots run so, and suffer when a server takes their time. The price is that a machine which batch work fills takes no shunned node's clients |
| 80% as the limit on cores | Built first. A cell that admission has filled is about that busy without one machine, and must still be able to leave a starved one |
| No verdict where there is no room | The rehearsal's control, which did best, handed its groups over |
| Always following a `Move` with a new connection | Every drain would be a burst of handshakes, also where the standbys are well spread |
| `health` waits for as long as players are uneven | Clients that never move would stop a rollout for good |

## What failed on the way

- **A standby tried only once to go back.** In one run of a full cell hardly any had returned, and the next stop split the players 2 to 1. We guess that one stall of the returning host closed them all. They now try three times.
- **`health` waited for any new host of a busy cell,** though adding one makes nothing less safe. It now works out what the others would carry.
- **After a `Home` that named the present edge, the first attempt of a failover went to that edge.** A renewed pass had the same fault. Games with the SDK of 0.4 still do so when they have no standby, and race the next edge after 1.4 s.
- **Only hosts were asked for room,** but a `Move` lists gateways first. The overload seed 73012434 showed that.
- **A dead node's crowd got a gateway shunned before the death was noticed,** in `the_clients_of_slow_edges_do_not_take_them_for_dead`. We first blamed late beats that outlast an overload, and a rule for those changed nothing.
  The verdict came at the overload's start. No node is now accused once another's report is overdue, after 180 ms, where that took 350.

## On real processes

Three hosts had one core each, and were filled until admission refused. The players were games on the C SDK, over UDP. **The build was the development one, and other work kept the machine's 32 cores at a load of 45 to 110,** so the counts mean more than the times. Each row is one run.

| Scene | Build | Players | Result |
|---|---|---|---|
| The second stop of a rolling restart: the players of the two hosts that are left | Before | 6,225 | 6,224 and 1 |
| | Before | 9,665 | 9,654 and 11 |
| | Standbys try once | 7,895 | 5,308 and 2,586 |
| | The same, with the SDK of 0.4 | 10,670 | 5,097 and 5,573 |
| | After | 6,605 | 3,028 and 3,576 |
| A kill, and then a rolling restart of all three | Before admission was mended, so a quarter too full | 8,555 | Splits within 5% of even, and no gap over 1.1 s. **In the last restart 214 inputs took up to 3 s, which breaks P7.** That was not traced |
| | The same | 8,370 | Splits within 4%, gaps up to 0.8 s, inputs up to 1 s |
| | After | 4,980 | Gaps and inputs up to 0.5 s. A host had been shunned 20 s before the kill, which so left 4,430 and 550 |
| A host is added, and another is decommissioned at once | After | 5,650 | 2,125 and 2,135, and 1,390 on the new host |
| A dead host is replaced: the new one's players two minutes later | Before admission was mended | 9,565 | 2,078, after 2,229 moves. A stall of 1.6 s closed 918 of the standbys that were on their way |
| | After | 6,300 | **176,** after 404 moves, and balancing had only just begun. A stall of 1.3 s probably began its minute of waiting anew |

So the needless moves are gone, and a replacement leads its share of the groups within a minute. **That it has its players within two minutes was not shown.**
A gateway that was filled beside idle hosts was shunned by neither build, so that rule rests on its unit test.
