# A deployment of 27 machines

**The questions, written before the run.** Every figure for a full cell comes from one machine, whose paths are loopback and whose syncs are shared, or from
machines that each ran their own bots. One machine cannot cut real power, and cannot give a host cores that a network also needs.

1. Does [the sizing rule](../docs/operating/sizing.md) hold, with bots on other machines, packets of 1,500 bytes, and a path of 60 ms with loss?
2. Does admission refuse before the machines collapse? [At twice the load](where-the-time-goes.md#twice-the-load) it once let everything in, and its count of waiting for a core has only a unit test.
3. Do failover and recovery hold when a large host loses power, a host falls silent, a zone is cut off, and a whole cell loses power?
4. Does shunning give false verdicts?
5. Where does a full host's time go?

The smallest cluster that answers them has three hosts of eight cores, for 20,000 clients each, and six of two cores, so that a zone is more than a machine. The rest is bots.

**The questions of the second sitting, written before it.** Does the mended admission stop where a zone can still be lost, beside the old build on the same machines?
And what does a power cut cost when the victim really has its 20,000 clients? In the first sitting it had been shunned, and had lost them.

## Method

There were two sittings on 27 virtual machines, by [deploy/league/deployment](../deploy/league/deployment.md). They took 58 core-hours. The large cell had one host in each of three zones, and the small one two.
One machine ran etcd and the store, and 17 with four cores ran the bots. Players used UDP, over a path of 60 ms with 0.5% loss each way. A match had 6.6 players on average, and each cell had 500 spectators.
The build was e68019cb, or that with the changes below. **Each figure is one run.** [The results](../benchmark-results/27-machines-deployment.json) have more keys.

These machines are poor, which colours every time below:

- Their network is a tunnel with one busy thread, which **carries about 140,000 packets a second** however many cores there are.
- The median host had a tenth of its time stolen. In the first sitting one small host lost half, throughout. Bots' machines lost up to 60%, and the bots' own lag had a p99 of 20 to 140 ms.

**No turn differed and no input was lost, in any run.** All 78 million inputs were delivered. The promises that broke were about time: P7, P8, P10 and P13. In two runs of the mended build,
the load tester also counted as violations the creates that a full cell was still refusing at the end.

## Sizing

**The rule did not hold, because it has no term for the network.** The limit for a command's p99 is 190 ms: a period, the path and 30 ms.

| Players | Large cell | Small cell |
|---|---|---|
| By the rule, without a zone | 70,000 | 20,000 |
| Carried by the whole cell before it was full | 27,000 | About 11,000 |
| A lost host cost a gap of about 300 ms | 11,100 | 4,200 in one case of three, and 8,200 in one of two |
| A lost host or zone broke P8 | 21,300 | 8,200 |

At 0.5% loss nearly every player is sent duplicates, so it costs 19 packets a second and not 10. With 7,300 players a large host's link was full, and its cores were 55% idle.
Even the small cell with 4,200 players had a command p99 of 196 to 252 ms. The rule now names the network and the zone. It is still untried on dedicated machines.

## Where the time goes

These are cores, from `scripts/thread-times --machine`. A figure in brackets is the wait for a core.

| | Large, 7,300 players | Large, 14,100 | Small, 1,800 | Small, 4,000 |
|---|---|---|---|---|
| Packets a second to players | 139,000 | 113,000 | 34,000 | 28,000 |
| Edge threads | 1.14 (0.33) | 1.44 (0.73) | 0.27 (0.26) | 0.34 (0.59) |
| Replica thread | 0.21 (0.05) | 0.42 (0.17) | 0.09 (0.17) | 0.16 (0.34) |
| Log | 0.04 | 0.06 | 0.02 | 0.03 |
| API | 0.05 | 0.36 | 0.04 | 0.12 |
| The tunnel, and the kernel's workers | 1.59 | 1.74 | 0.83 | 0.81 |
| Stolen | 0.41 | 0.39 | 0.10 | 0.28 |
| Idle | 4.38 | 3.48 | 0.58 | 0.22 |

The tunnel costs more than the server. A player's turn costs an edge 15 µs with its duplicate, where admission assumes 12. The overloaded hosts sent fewer packets than the others,
and their API was refusing creates. A sync's p99 was 10 ms on the large hosts, and 25 to 100 on the worst small one.

## Admission

**It refused, but only after both cells were full.** Offered 660 and 330 seats a second, the large cell stopped at 39,000 and the small at 19,700. Their commands' p99s were 5.7 s and 0.7 s.

| What was wrong | Change |
|---|---|
| A link counted only while it was short of packets. So a cell settled where every link is full, with nothing for a failover | A node remembers with how many clients it ran short, for 30 times as long as that lasted |
| Beside busy machines, a sound one counted as idle, and so did a starved one with under 1,000 players | Every node's time counts, once one busy machine has 1,000 players |
| When load moved between full machines they looked cheaper for 6 s, and 3,000 more seats came in | Such a limit does not rise for 30 s |

The second change was chosen by replaying the recorded times. Counting every wait would have stopped the small cell at about 9,000 to 11,000, but would also charge sound machines.
Multiplying the busiest machine's time and wait would have stopped it at 5,000 to 7,000, since it counts the shunned twice. The chosen rule gave 10,800.

In the second sitting, matches lasted one or two minutes, so that a cell could drain. A zone was cut off after three minutes. The builds ran one after the other, and **more time was stolen from the old one's hosts:** 15% against 12%.

| | Large: old, new | Small: old, new |
|---|---|---|
| Most seats | 31,600, **36,600** | 18,000, 14,200 |
| Seats when the zone went | 31,000, 11,000 | 10,000, 7,000 |
| Players that it hit | 10,381, 1,753 | 2,452, 1,667 |
| Their gap's p99, ms | 18,432, 728 | 758, **774** |
| Command p99 of the whole run, ms | 12,672, 754 | 520, 384 |

The changes' own gains were not measured apart. The new build's large cell was lucky too, since the lost host had just been shunned and had few players.

**The first overload of a network is still not prevented,** which is [a known issue](../docs/known-issues.md#a-cell-overfills-its-network-once). The old build peaked lower only because it was shunning a host as it filled.
The replay was too hopeful about the small cell, which went to 14,200. It then sank to 6,500, and rose to 13,000 during the fault, when no machine looked busy for some seconds.

A link's memory has a price. Whoever can flood most of a cell's links for two minutes holds it, for an hour, to about half of the most that it has carried. Ten seconds draw no limit, so that a failover's burst does not.

Requests that carry the same key at the same moment each set room aside. With a shard for each player, that refused matches for some seconds in a cell a quarter full. It lapses in 5 s, and was left.

The mended small cell's history was malformed, since one recorded match was admitted after its home shard had given up. Its five bots are that run's dropped clients. Without it, only P10 and P13 broke.

## Faults

These are the gap's p99 and its longest, in milliseconds. The bounds are 300 and 2,000. A star means that another host was shunned then, or had just been.

| | Large, 11,100 players | Large, 21,300 | Small, 4,200 | Small, 8,200 |
|---|---|---|---|---|
| A host loses power | 321, 429 | 970, 1,343 | 321, 365\*; 740, 1,618\* | 322, 384\* |
| A host falls silent | 284, 389 | 1,572, **2,507** | 734, 945\* | 818, 1,173\* |
| A zone is cut off | 1,028, 1,468\* | It was shunned, and had no players | 267, 313\*; 1,720, 1,926\* | 2,008, **2,681**\* |
| The whole cell has no power for 10 or 12 s | | 19,712, 21,481 | | 18,304, 25,571 |

**After a whole cell's power cut every match resumed, with no operator,** 11 and 13 s after the hosts were started at the latest. The first seconds are lost to players, who dial
before any group has a leader and fill the link that the hosts need. A large host dropped up to 80,000 packets a second then.

A single fault is near its bound only if the others have room. Where a gap was long at a light load, other players noticed little. We guess that those who were hit had no standby, since a shunned edge closes its own. That was not traced.

**The burst of 20,000 clients was not achieved.** One host did carry 3,030 rooms and 19,800 players for half a minute, at 115,000 packets a second of the 198,000 that they needed. In both tries its time was then stolen, and it was shunned
before the cut. So the first cut took 3,030 rooms but only about 800 connections, and the gap's p99 was 974 ms. In the second, the mended admission stopped at 13,800 players. The cut took 2,093 rooms and about 3,000 connections, and it was 620 ms.
The most connections that a single power cut took were 7,300.

## Shunning

We compared each verdict with the time that was stolen from that machine in the 3 s around it.

| | Verdicts | With a fifth or more stolen | With an eighth or less |
|---|---|---|---|
| Eight cores | 17 | 17 | 0 |
| Two cores | 49 | 37 | 10 |

**So a fifth of the verdicts on small machines were not for stolen time.** Those machines were 65 to 85% busy, and their threads probably waited behind the tunnel's. Such a verdict lasted 21 s at most, but it moves players onto
machines that are nearly as busy. That was left as it is.

**A true verdict did more harm.** In the first fill a starved host was shunned while both others were short of packets. Their threads were mostly asleep, so they seemed to have room. One ended with 23,000 players,
and the run had 114 unplanned elections. A thread that is short of packets now reports that it is full, which prevents a verdict but lifts none. The mended build shunned no large host while the cell's links were full, though one lost 30% of its time.
A verdict can still fill links that had room before it.
