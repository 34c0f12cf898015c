# Shunning: threads time their own beats, and the hosts compare them

**Problem.** On 500 machines, the only broken promises came from machines whose hypervisor stole their time in pieces too short to count as a
failure ([the run](../docs/league.md)). Their players stayed, and stayed late, so a slow machine cost more than a dead one.

## What to measure

| Signal | Result |
|---|---|
| A beat that peers time on arrival | A prototype cured one machine of four. Not taken: it needs 40 packets a second from every thread to every host, and a lossy link looks like a slow machine. |
| Wall time less the thread's processor time | Not built. A guest kernel without steal accounting counts stolen time as its own, so a thread that never sleeps would see nothing. |
| The wait in the queue of turns | Not built. It follows load, so in a cell near its limit the first edge to fill would be emptied onto the others. |
| **A beat that each thread times itself** | Chosen. Reports ride on pings and statuses, and no thread wakes for a beat. No link and no drift of a clock can make one late. |

The hosts still judge, since only a comparison shows whether a move would help, and only a majority can agree on how many nodes to do without.

On one core at 30 to 70% load, a sound machine had 0 to 8 late beats of 128. One that lost 33% had 20 to 31, 45% gave 29 to 64, 70% gave 45 to 67, and 85% gave 53 to 92.
The limit is 24, so a third is about the least that is noticed within a second.

## Results

`scripts/acceptance starved`, on a quiet machine with 32 cores. Each figure is **one run**, and the rows of one machine ran two at a time on 16 cores each. The build
was a little earlier than the one described here: it lacked the rules about long tasks, about a start and about a node that has just died. Times are in milliseconds, and 115.2 is the least that the report can show.

| Stolen | Its players' command p99 from 2 s on: before, after | Their gap p99 | Promises broken | Bystanders' worst second |
|---|---|---|---|---|
| 33% | 154, **115** | 202, **130** | 0, 0 | 115, 115 |
| 45% | 180, **115** | 217, **126** | 0, 0 | 115, 115 |
| 70% | 709, **115** | 852, **190** | 917, **0** | 115, 115 |
| 85% | 274, **115** | 840, **234** | 142, **0** | 189, 115 |
| 45% of two among eight | 187, **116** | 260, **219** | 0, 0 | 115, 115 |

Only the starved machines were shunned. Followers stood against the leader twice at 85%, twice with two machines, and otherwise never. What that gains by itself was not measured.
The servers and bots together used 1 to 7% more processor time in these runs, in which a quarter of the players moved. The cost of beats in a calm cell was not measured.

## What failed on the way

All but the last were found in the simulator.

- **The last to recover was shunned.** When every machine had been starved and recovered together, an idle thread forgot its late beats last. A node is now compared with its peers' worst of 10 s.
- **Long tasks passed for stolen time.** With handshakes of 26 ms, a gateway was shunned while players joined, and a later death then broke P8. Only tasks for inputs and turns now count.
  Our first guess was the burst after that death, and the rule that nobody is shunned within 5 s of one comes from it. It cured nothing here. It stays because a real burst also makes the threads of one core wait for each other.
- **One push was too short.** At 85%, the edge needed over a second to tell its last player, and an edge that says it is congested is given 600 ms more patience. The longest lateness was 688 ms, and 553 with a push of 3 s.
- **A player's own alarm ended the push.** Its `Fetch` asks for three turns, and replaced the open-ended push. Without that, the same run stays under 250 ms.
- **A host was shunned a quarter of a second after its start,** in a test on a crowded machine. A thread's first 2 s no longer count.

## What stays

- **`slow_path.rs`, `Late` and `Paths`.** They move clients off one bad link, which makes no beat late, and `clients_leave_an_edge_behind_an_unsteady_link_and_are_late_no_more` needs that.
- **A second starved host of four** is [a known issue](../docs/known-issues.md#late-turns-on-starved-machines).
- **A player's standby may be on a second starved machine.** A shunned edge closes its standbys only after it has told its players, so such a player can move twice.
- **The limits are untried on real hypervisors.** Half of the 500 machines lost a fifth of their time in 15 seconds or more of 300, so verdicts may be common there. The back-off bounds how often one machine's clients move.
