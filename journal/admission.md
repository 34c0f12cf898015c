# Keeping room for a failure

**The problem.** An independent review gave three hosts 33,000 players and 8,000 spectators, and they took them all,
though two hosts cannot hold that many connections. When one was cut off, players waited up to 7.6 s for a place.
Each edge knew its own limit, but nothing knew the cell's.

## The design

Gossip carries each node's limits, its clients, and the seats and rooms of each group that it holds. A cell's
limit is what is left without its largest machine, or what is serving now if that is less. A dead machine still
counts in the total, which is how the reserve gets used without a separate mode.

| Question | Choice | Why not the alternative |
|---|---|---|
| Who decides? | The serving host with the lowest id | If each node decided, each could hand out the same room before the next gossip message. A Raft group would be exact, but would add a synced write to every pass. |
| What if it is silent? | After 250 ms, the asking host decides alone | Waiting until the call fails takes 1.5 s, just when spectators are joining after a failover. |
| What is a player? | A seat of a live match | Connections miss those who have yet to come, and count twice those who have just failed over. |
| What is a standby? | Nothing | It gives way to any client, and replaces the first connection in a failover. Counting it would refuse 82,000 players on four machines. |
| When does a promise end? | When the reported load rises, or after a time | With only the time, a crowd that joins within 30 s would count double. |
| Do descriptors count? | In the proportion in which connected clients use sockets | UDP clients need none, and a pass does not say which transport will be used. |

Spectators stop at 85% of the limit, which is where an edge stops taking them, and matches at 95%. So a cell that is
full of spectators still takes matches.

## A wrong guess

At first only a group's leader reported it. In one of the first two runs of the workload below, the cell admitted 500 more
spectators in the second after the isolated host came back. That host had not yet heard its peers, so it took itself
for the coordinator of an empty cell. Every replica now reports its group, so a host that hears nobody still knows
of its own share, and goes by the limits that it last heard.

## Measured

The review's case at a tenth of its size: three hosts that take 1,812 clients each are offered 2,800 players and
1,300 spectators over TCP, and one is cut off for 15 s. The runs alternated between a build with admission taken out
and one with it. Both were development builds, with their data in memory, on a machine with a load average of 28 to
54 on 32 cores.

```sh
ironfield league workloads/overfull.toml --out out --host-flag=--connections-max=1870
```

| | Without | With |
|---|---|---|
| Spectators admitted | 1,300 | 278 |
| Players' gap p99, ms | 1,812, 1,308, 2,403 | 512, 504, 489 |
| Players' longest gap, ms | 2,313, 1,802, 2,403 | 513, 512, 495 |
| Worst spectator in the history | 13 to 15 s behind | Within P8 (failover within 2 s) |
| Promises broken | P8 in every run | None |

Three earlier runs with admission had a low priority, while the machine was also compiling and testing. They broke
P10 (keeps the rate) and P8, two of them P7 (refusals only in failover) too, and had gaps of 1.6 to 3.7 s. Two showed
stalls well before the fault, as did one run without admission beside them. One admitted 332 spectators instead of
278, probably because hosts stopped waiting for a stalled coordinator.

The full-size workloads were offered to real processes with default limits, as creates and passes without clients:

| Cell | Promised | Could carry with a machine gone | Refused |
|---|---|---|---|
| 4 machines, 8 processes | 82,200 | 108,732 | 0, also with a machine dead |
| 4 machines, 12 processes | 82,200 | 163,098 | 0, also with a machine dead |
| 3 hosts and 4 gateways | 35,005 | 108,732 | 0 |
| 5 hosts | 8,500 | 72,488 | 0 |
| The review's 3 hosts | 33,000 | 36,244 | All 8,000 spectators |

## Measured headroom

Those limits left out processor time. With UDP a node's default limit of 200,000 clients is far above what it can serve, and an
overloaded cell reported itself 1% full. Now each node measures the processor time of its edge threads and its replica thread, and
the cell scales its present seats by how far that is from 80% of what would be left without its largest machine.

| Question | Choice | Why not the alternative |
|---|---|---|
| A cost for each seat, or a measurement? | A measurement | The cost differs by transport, turn rate and processor, and nobody would set it. |
| Which time counts? | Players' inputs and turns only | A few spectators' passes, or a flood of handshakes, could otherwise make a cell refuse matches. |
| A thread's own time, or the machine's? | The thread's | Any busy neighbour would stop a nearly empty cell. The price is that a neighbour which takes our cores is not seen. |
| Over how long? | The least of five seconds | A failover or a long recording that is being loaded would refuse matches. |

The alternatives were not built. The first version was tried on three four-core VMs with one edge thread each, and 30,000 players were
offered over a path of 80 ms. It stopped at 10,823 seats with no setting, and **we had made two wrong guesses.**

- It stopped at 90% and not 80%, because the effort was five seconds old and the count of players was new. They now come from the same seconds.
- When a host was cut off, the cell went on to 15,700 seats. Full threads put several turns in each packet, so seats looked cheapest
  when there was nothing to spare. The failover's gap p99 was 1,736 ms. The limit now cannot rise during a fault, or for 30 s after one.

With those two mended, and with the pacer and pushed turns, the same machines stopped at 10,110 seats, which was 85%. A host was then cut off for 20 s,
on a path with 20 ms of jitter and 1% loss. The limit held, and the gap's p99 was 365 ms. That run's history could not be checked, because some of its
sampled matches were among those refused. So we ran it again with 9,456 players, 98% of the limit, and none refused. The gap's p99 was 347 ms, the longest
was 446, and every promise held.

After [prefetching](prefetching.md), at 35b17e1, other VMs of that size took 16,000 players without refusing any, and the gap's p99 was 347 ms. Offered 28,000,
they stopped at 16,855, and it was 386 ms, with a longest gap of 1,029. The machines were 75 to 82% busy, much of it in their network's tunnel, which
admission does not see. As recorded, both histories broke P10, by up to 57 ms. But the load tester had not recorded the 100 ms that the path added, as the
history's format asks. With that written into a copy, the first run holds. In the second, two matches then remain, which had "3 turns in 3 s". The one that we read was admitted after the
run's end, and was still waiting for its players. Shards now take `--added-delay-ms`.

At ffafd13, on yet other VMs, the cell stopped at 22,050 seats and the gap's p99 was 403 ms. After the fault it put its own limit at 17,386, so the estimate moves by a
fifth with how the load is spread. Two of the 16 sampled matches were refused, which makes the history malformed. Without them, every promise held except P10.
The breaches that we read were at turn 0, in matches that were admitted late and had to wait for the bots of other shards.

Packets count only while a pacer is short of them, which it learns by losing some. So the first overload of a network is not prevented.
An independent review then found three ways to make a healthy cell refuse matches, and all are mended. Junk packets counted as the cost of matches. One
limited thread stood for its whole node. And a low limit from before a fault went on binding a cell that had gone idle.

A later review found that this [still admitted too much](bugs/cell-admits-more-than-it-can-fail-over.md). A cell now also keeps time for a dead machine's
handshakes, and charges a fixed cost for the seats that it has not measured.

## A cost for each transport

Once the raw sender made UDP cheaper, one assumed cost no longer suited every cell. Nodes now say whether they have it, and new seats are charged in the proportions in which
connected clients use streams and UDP. Asking only the deciding node's own settings would need no gossip, but is wrong in a cell whose nodes differ.

| µs for a seat's turn at the edge | Measured behind veth, on a quiet machine | Charged |
|---|---|---|
| TLS or WebSocket | 14 to 15, and 17 on a core that takes its interrupts | 14 |
| UDP | 11.6 | 12 |
| UDP with the raw sender | 6.7 | 9, which leaves room for interrupts and for `AF_PACKET` |

**A wrong guess.** We first charged 11, 7 and 4, the costs that the new data path was expected to have. Three one-core hosts then took all of the 1,431 TLS matches that they were offered, which
was their whole capacity, with nothing left for a failover. A cell that fills in 24 s is decided by the assumed cost, and not by the measured one. At those costs handshakes would also have needed a reserve of their own.
At the true ones they do not, so that code is gone again.

`--admit-all` turns admission off, so that `scripts/compare` can find the capacity. Its row `admitted` then shows where admission stops.

With the table's costs, that was at 0.94 of two hosts' capacity over UDP. **Over TLS and with the raw sender it was at 1.35 or more, and the aim was 1.2.** Admission counts the time of two threads, but the capacity is set by the
bound on latency, which was reached with the cores only 50 to 56% busy.

We mended the capacity, and left admission alone: [cores now hold their bounds until they are 70 to 85% busy](full-cores.md). One sitting then had it stop at 0.80 over UDP, 1.18 with the raw sender and 1.02 over TLS.
The next had 0.76, 0.88 and 1.12. In those runs the cores were 80% busy, far more than their matches explain. We guess that the bots' retries of refused creates took the rest. To charge more for TLS would have refused matches that faster machines carry.

## The rule for processor time that resulted

Matches also stop when their seats would take 80% of the processor time that would be left. Each node
measures what its live matches cost on its edge threads, its replica thread and its cores together, leaving out spectators, handshakes
and peaks of under five seconds. An edge thread that is short of packets counts as full.
A dead machine's clients count twice on the cores, since they must reconnect. So matches stop at 60% of the remaining cores in a cell of
three machines or zones, 67% in one of five and 73% in one of ten. In a cell of three they also stop at 75% of the edge threads.

Until its player has played for five seconds, a seat is charged an estimate, or the measured cost if that is more, so matches count before their players come. The estimate for a turn is 16 µs over TLS or WebSocket,
14 over UDP and 11 if every edge has the raw sender, weighted by what the cell's clients use. A turn counts once for every 47 seats of its match, which is about a packet of inputs.
