# Congestion

**The problem.** One lost packet turned on a connection's duplicates for a minute. When the loss was at the host's own link,
every connection doubled its packets at once, and the link stayed full until the load was under half of its capacity. An
independent review found this. `scripts/congestion` reproduces it: three hosts, 3,000 players, and a router in front of each
host that passes only so many packets a second. These runs shared a very busy machine, and each was made once.

## Designs

The table has the percentage of commands in a turn within 400 ms, in steps of 8 to 15 s. Each step includes its onset.

| Load / capacity | 1.1 | 1.4 | 2 | back at 0.7 | Suspicions | Last commit with it |
|---|---|---|---|---|---|---|
| Duplicates whenever a path has lost a packet | 6 | 0 | 0 | 40 | 23 | |
| A pacer that sees only loss | 84 | 62 | 32 | 100 | 9 | "Pace an edge thread by its clients' shared losses, and stop duplicates when it is short" |
| It sees queueing too | 84 | 83 | 52 | 100 | 10 | "Cut the pacer's limit when a known bottleneck's queue fills, before it drops anything" |
| It also pauses at each cut | 88 | 96 | 75 | 99.5 | 4 | "Let the bottleneck's queue drain at each cut of the pacer's limit" |
| **It also grows faster (chosen)** | 86 | 97 | 69 | 100 | 3 | |
| The same, where the network honours the hosts' mark | 99 | 99.9 | 95 | 100 | 0 | |

![The first, fifth and sixth rows, second by second](congestion-packets.svg)

![Commands in time as a cell's processor time is limited instead](congestion-time.svg)

**Loss alone comes too late.** I expected it to be enough. But a router queues 1,000 packets before it drops one, which is
130 ms at 1.4 times capacity, and a turn crosses such a queue three times. As the limit crept past the capacity, commands
in time fell from 96% to 26% in four seconds. Queueing is therefore a sign too. It is never the first sign on its own,
since a thread that is busy with a failover also reads acknowledgements late.

**A cut must also drain the queue.** At 87% of capacity a full queue takes a second to empty, and each step up in load cost
three or four bad seconds. A thread now sends nothing for as long as the queueing that it measured.

**Growth.** With a cubic curve, the simulator still had turns late 11 s after a load of twice capacity had fallen. The curve is
now quartic, which is as gentle for three seconds and steeper after that. The cubic run also had one second at 92%, 14 s
after the load fell. I did not find its cause, and it has not recurred.

**A jump is worse than a climb.** `--steps 0.7:3,1.4:20,0.7:12,2:8,0.7:20` overloads a cell that knows of no bottleneck.

| | 20 s at 1.4 | 8 s at 2 | Dropped at 2 | Normal again after |
|---|---|---|---|---|
| Chosen | 89 | 23 | 20% | 1 s |
| With a floor of a fifth of the demand, and not a third | 91 | 22 | 19% | 3 s |
| Chosen, where the network honours the mark | 97 | 59 | 24% | 0 s |

At 1.4 nearly all the late commands are in the first four seconds. At 2 the cell had not settled after eight. I guessed that
woken standbys had raised the floor above the capacity, but a lower floor changed nothing, and the cause is not known.

## Bad paths are not congestion

`scripts/wire udp --path internet --matches 100 --seconds 60`, with each pair run side by side:

| Loss | Build | Command p99, ms | Smooth minutes | Bytes a turn |
|---|---|---|---|---|
| 5% | Before | 229 | 94% | 249 |
| 5% | A pacer that began by assuming clean paths | 267 | 81% | 234 |
| 5% | Before | 215 | 97.8% | 248 |
| 5% | Chosen: it begins by assuming 6% loss | 218 | 97.8% | 248 |
| 1% | Before | 206 | 99.8% | 242 |
| 1% | Chosen | 206 | 100% | 242 |

The first pair ran while the machine was busier, so the assumption may not be the whole difference. In about 4,700 samples of the
chosen pacer, one was taken for congestion. It read 12% loss, in the last seconds of a run at 5%. Such a mistake costs that thread's
clients their duplicates for a few seconds.

At first, loss counted as shared if a quarter of the clients in a sample had some. One client in six on a path that loses half
passed that test, because clients that lose packets report more often. It is now 40%.

## An outage is not congestion

An independent audit cut hosts off for 0.3 to 0.45 s, six times in 75 s. Every client then reported a loss, and the pacer cut its
limit, sometimes to the floor, so turns were late for seconds after the host was back. That broke P7, P8, P10 and P11, with 305
violations in one run. The pacer now leaves out the reports that span a gap in which nobody's packets got through, and the
same workload has no violations with either of two seeds.

Waiting for later packets to confirm each loss would also work, but would delay every real cut by a round trip and a report.

| `scripts/congestion`, three runs each | 1.1 | 1.4 | 2 |
|---|---|---|---|
| Before | 85, 82, 87 | 97, 95, 94 | 68, 51, 74 |
| The pause after a cut could count as an outage | 84, 81, 83 | 99, 97, 97 | 35, 32, 76 |
| Chosen: it cannot | 81, 85, 86 | 99, 95, 99 | 69, 35, 69 |

The machine was very busy, and three runs cannot show whether anything was lost at twice capacity.

**That rule at first saw outages that never were.** Six of 384 simulated overloads then broke P10. In each, an edge had taken over
other edges' clients and stayed near its capacity, so its limit crept past that capacity every few seconds. A client reports only its newest
packet, and some report much later than others, so gaps of 50 to 125 ms appeared several times a second. Each discarded every client's next
report. A sample took up to 1.9 s instead of 0.4, and the queue was nearly full before the cut. Later reports now fill such a gap.

The simulator's hardest seeds are those short of packets whose usual load is 0.7. These are the 60 worst of 339, against P10's 250 ms.

| Design | Failed | Furthest behind, ms |
|---|--:|--:|
| Later reports fill a gap | 0 | 210 |
| A cut is also deeper when the queue is longer | 8 | 330 |
| **Instead, a filling queue is judged from 200 packets (chosen)** | 0 | 145 |
| Both | 0 | 147 |

I expected the deeper cut to help, since a first cut often left the limit above the capacity. Probably a lower limit just comes back to the capacity
on a steeper part of its curve. About 110 ms cannot be avoided, because an edge that is just over capacity sends two turns in one packet now and then.
`scripts/congestion` was not run again after these two changes.

## Queues that served nobody

| Queue | What went wrong | Cure |
|---|---|---|
| Connections that are owed several packets | A full thread hardly served it, so its clients dialled again and kept the thread full | One that has waited 100 ms counts as prompt, whatever the scheduler does |
| Handshake replies, under a limit | It grew to seconds, and every reply arrived after its client had given up | Only the newest 200 ms are kept |
| Callers, at a thread that is short of time | Handshakes went to callers that had given up, and one simulated player had no turn for 14 s | One that has waited 300 ms must echo a cookie first |

With the first cure, the review's reproduction of a returning host had 2,719 reconnects and used 267 MiB, and no spectator waited
over 4 s. The review had measured 75,000 reconnects and 1,150 MiB.

## Processor time

`scripts/congestion time` keeps the hosts to one core, and pauses them for part of every 10 ms. The later build has the slower
hedges and the fairer scheduler too, so the gain is not the pacer's alone.

| Load / capacity | 1.1 | 1.4 | 2 | Normal again after | Suspicions |
|---|---|---|---|---|---|
| Before | 83 | 81 | 38 | 2 s | 24 |
| After | 100 | 100 | 76 | 0 s | 2 |

The hosts needed 0.52 cores before the limit in the first run and 0.71 in the second, because of other work on the machine, so the
second had more time at each step. An edge that is behind puts several turns in a packet, which is why 1.4 need not hurt.

Over TLS nothing is paced, and the scheduler alone bends the cell. With `scripts/congestion time --transport tls`, in one run, 85% of commands were in time at
1.4 times capacity and 52% at twice. All were in time again in the first second after the load fell.

### It misses at 1ab0fb6f

The row `short-of-time` had 80.8% and 78.8% of commands in time on a quiet machine, against its bound of 90%. It had 99.4% at 35b17e1.
To find out why, a copy of the script ran two builds side by side, on four cores each, and could fix the hosts' share of time. The rest of the machine was very busy,
and each run was made once. Two more pairs are left out, because other work ran on the hosts' cores and commands were late even at 0.7 times capacity.

| Pair | Build | Cores needed | Share at the step of 1.4 | In time, % | Suspicions |
|---|---|--:|--:|--:|--:|
| The script's own shares | d10dfc9b | 0.52 | 0.37 | 98.5 | 4 |
| | 1ab0fb6f | 0.44 | 0.31 | 65 | 34 |
| Equal shares | d10dfc9b | 0.52 | 0.29 | 71 | 31 |
| | 1ab0fb6f | 0.44 | 0.29 | 86 | 40 |
| Shares swapped | d10dfc9b | 0.56 | 0.31 | 55 | 30 |
| | 1ab0fb6f | 0.48 | 0.37 | 66 | 19 |
| 1ab0fb6f without LTO | The earlier rule for pairs | 0.45 | 0.31 | 40 | 38 |
| | Its own rule | 0.49 | 0.31 | 32 | 46 |

- **By the row's measure it is a regression. With equal time none showed.** The share follows a build's own cost, so a build that is 15% cheaper gets 15% less.
  That may not be all of it: 1ab0fb6f missed with the larger share too, and its runs differ by more than the builds do.
- **Probably the saving came out of what overload used to save.** The edge and replica threads now get a core 1,400 times a second without a limit, and did 2,500 times.
  At a share of 0.29 both builds are down to about 1,200, and cost the same. The pauses themselves wake every idle thread, which takes about 0.06 cores in either build.
- **The earlier rule for pairs does not mend it,** though that pair was noisy even without a limit. The definition of a smooth minute plays no part, since the row counts commands.
- **Every miss had many wrong suspicions of hosts.** Whether they cause the lateness or only follow it was not traced. That is the next place to look.

Neither the code nor the row was changed.

## What is left

- A jump to 1.4 times capacity costs about three bad seconds, and a jump to twice capacity more than eight.
- An edge learns of a bottleneck only by filling it, and forgets it about ten seconds after the load falls.
- Many clients together can lie. That costs the thread's other clients at most two periods, because of the limit's floor.
- An outage still counts as loss if it is under 50 ms, or spares some clients. One client that lies about its
  acknowledgements can hide an outage of the outbound direction alone.
- The limit counts packets. A link that is short of bytes gains less when turns share a packet, and was not measured.

## The rules that resulted

**The evidence.** Clients report how many packets they have missed, and their acknowledgements show how long packets
waited in queues. The thread adds these up in samples of at least 600 packets. No client may supply more than 12 of
those, and a connection supplies none in its first second, or once it has been sent `Bye`.
So a liar cannot throttle an edge, and a thread with fewer than 50 clients is never limited.

| The thread takes itself for congested when | Because |
|---|---|
| 10% of packets are lost, and 40% of clients have lately lost one | Bad paths lose less, or are few |
| Loss has risen, and packets wait 50 ms longer than usual | A queue is overflowing |
| It has a limit already, and most clients' loss has risen or packets wait 20 ms longer than usual | The limit has grown too far |

That last wait is judged from as few as 200 packets, so that the limit is cut before the queue overflows.

**An outage is not evidence.** A bottleneck keeps passing some clients' packets. When nobody's get through for 50 ms, and for
1.5 times the usual gap, the thread leaves out each client's report that spans the gap. It does so for each direction, and dates
its own packets by when it sent them, so an outage shows even while the thread still hears its clients. Loss that goes on
afterwards counts from each client's next report. A gap ceases to be an outage if later reports show packets that got through in it.

**The limit.** The thread then pauses until the queue has drained, and limits its packets to 87% of what was getting
through. Connections wait in one queue and send all that they have when they reach its front, so turns share packets and
none is lost. The limit grows again, slowly at first, and is lifted at four times the use. It is never under a third of
the demand, so a cell that is more than three times over capacity still loses packets.

**Being short.** A thread is short while its limit holds turns back, while its clients' packets are being lost on the way
in, and when it has not caught up with its work for 500 ms. It says so in every packet. Both ends then stop their duplicates
and forget their losses, and the SDK waits 600 ms longer before it asks its standby or moves to another edge.
