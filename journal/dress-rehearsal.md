# The dress rehearsal on 100 machines

## The questions, written before the run

One machine cannot answer these, since nobody steals its time and its packets cost almost nothing.

1. Do the promises hold on machines that are really starved, now that a slow machine is shunned and its bots are free to leave its edge?
2. Are cells of five or of eight better there? Two leagues of about 50 machines play side by side for two minutes, one with each size.
3. What do 100 hosts ask of one store?
4. Does the procedure for 1,000 machines work unchanged, and how long does each step take?

## The rule, fixed before the run

**A bot's own machine is starved in a second of which its witness saw a fifth or more stolen, and for one second afterwards.** The run is cut into whole seconds, and each that overlaps such a span is set aside.

- Only that machine's own bots are set aside, and only their times: commands sent in those seconds, waits that overlap them, and joins begun in them.
- Their wrong answers, lost inputs, failed joins and dropped connections still count. So does every bot elsewhere that waits for the starved machine's leader, replica or edge.
- The fifth is the threshold that [the witnesses](witnesses.md) have used to explain late turns since the first run on 100. The second afterwards is for the backlog.
- Stolen time is read from the kernel, so no late server and no late bot can earn an excuse. A machine that is merely full has none.
- The report without the rule is always published beside it, with the share of seconds that were set aside.

We rejected setting aside whole machines, which would hide most of a run, and using the bots' own lag, which our own overload raises too.

## A second question, written before the second trial

In the first trial, shunning moved a third of the bots and the cells filled up. Is that the cause of the late turns, and does it help if an edge
waits for lasting starvation before it sends its clients away? Cells are independent, so 20 cells of five take three treatments in turn, for two minutes.

## The third question, written before the rehearsal itself

With the edge's new patience, the live copies in the store and all the faults, what do free bots see, and does the procedure work? A second run on the same machines, whose bots ignore requests to move, is the control.

## The trials

Each is one run with no injected fault. In all of them every input was delivered once, and every ended match was in the feed. Times are in milliseconds.
The first four rows had about 50 machines each, two at a time, and 100 s. Their spectators joined in 40 s instead of 120, which made them harsher than the league.

| Trial | Stolen, on the median machine | Its bots' time away from its edge | Its command p99 | The whole p99: all bots, under the rule |
|---|---|---|---|---|
| Cells of five | 11% | 29% | 297 | 486, 374 |
| Cells of eight | 15% | 1% | 616 | 934, 688 |
| Five, and bots that know only their own edge | 10% | 47% | 874 | 1,728, 773 |
| Five, and no standbys | 12% | 66% | 464 | 683, 590 |

- **Cells stay at five.** In cells of eight a host sent 1,500 packets a second to its peers instead of 950, and used 0.53 cores instead of 0.41. The machines were 90% busy or stolen, though few of their bots had moved.
- **Wrong guess: neighbours share a hypervisor.** In three earlier runs, the correlation between the stolen time of machines up to four places apart was between -0.13 and 0.07. `order` spreads them all the same, since that is free.
- **Wrong guess: a bot that knows one edge stays there.** A shunned edge names the others in its `Move`. So `--edges local` was no control, and `--edges home` was added.
- **Verdicts are common, and mostly about nothing that lasts.** A cell gave one about every 30 s. Of 1,826 spells in which a fifth was stolen, 940 lasted one second, and 143 over ten.
  Each verdict sent 1,700 bots across the tunnel, and they never came back. The machines that took them became late, and were shunned in turn.
- The bots now run at nice 10. Ten cells with that had 2.7 verdicts each and ten without had 4.1, which is within the noise. We kept it because real players take no time from a server.

[The second trial](../benchmark-results/100-two-core-machines-three-treatments.json) dealt 20 cells to three treatments, for 120 s. The figures are the median machine's.

| Treatment | Cells | Stolen | Time away | Command p99 | Smooth minutes |
|---|---|---|---|---|---|
| A shunned edge sends its clients away at once | 7 | 12% | 47% | 541 | 1% |
| After one verdict, only if it stays late for 3 s more | 7 | 8% | 32% | 305 | 40% |
| Control: the bots ignore the request | 6 | 7% | 0 | 122 | 100% |

The second is now what edges do. The first verdict in five minutes still moves clients at once, so one starved machine costs what it did. The price is that a second one's players stay late for three seconds longer.
Seven cells are few, and the treatments had different stolen time, partly because a busier machine has more to lose. The gain has not been measured with remote players.

**Rejected: not asking a client on the edge's own machine to move.** It would give the control's figures, and such a client gains nothing by moving. But behind a local proxy every client looks like that, and it would serve little but this test.

The ramp-up of the second trial began before `admin init`, so each shard's first keyed create failed. The start must leave time for the check.

## The rehearsal and its control

[The report](../benchmark-results/100-two-core-machines-rehearsal.json) has the rehearsal's figures. [The control](../benchmark-results/100-two-core-machines-rehearsal-control.json) followed on the same machines, with the same faults. It is a control only: its bots are not free.

| | The rehearsal | The control |
|---|---|---|
| Wrong answers | 0 | 0 |
| Starved seconds | 30% | 33% |
| Command p99: all bots, under the rule | 1,200, 989 | 682, 550 |
| The median machine's | 371, 308 | 262, 146 |
| Failover gap under the rule: p99, longest | 1,648, 2,056 | 1,044, 1,516 |
| Failed joins, dropped clients, and matches that could not be created | 61, 283, 16 | 0, 0, 75 |
| Packets a second that the median machine sent through its tunnel | 10,600 | 4,900 |

**So the moves are only about half of it.** The control misses too, where the run on 500 had 130.8. Twice as much time was stolen as then, and the same share cost more: 0.42 cores for the server against 0.31, and 0.30 for the bots against 0.18.
Standbys for all, the store and its live copies, a newer build and more crowded processors are all new since then, and we did not separate them.

## Where the time goes

Each command is counted under the first row that fits the second in which it was sent. A slow one took over 130 ms, and the bound allows 1% of those.

| What was the matter | Share of commands | Of those, slow | Share of all slow ones | Slow, in the control |
|---|---|---|---|---|
| The bot's own machine was starved | 30% | 48% | 47% | 30% |
| A failover in its cell | 0.4% | 29% | 0.4% | 20% |
| Its own machine was full: 90% busy or stolen | 13% | 67% | 27% | 67% |
| Two or more other machines of its cell were starved | 20% | 16% | 10% | 3.7% |
| One other was starved | 25% | 14% | 11% | 2.9% |
| Another was full | 3.5% | 19% | 2.1% | 4.2% |
| None of these | 8.7% | 5.8% | 1.6% | 1.7% |

| The median machine's two cores | Running | Ready, but waiting for a core |
|---|---|---|
| Edge thread | 0.26 | 0.27 |
| Replica thread | 0.10 | 0.17 |
| Log thread | 0.02 | 0.05 |
| Bots | 0.30 | |
| The tunnel's two processes | 0.49 | |
| Stolen | 0.23 | |

A commit took 7.7 ms on average, so replication is not where the time goes. Of 7.6 million waits of over 250 ms outside the injected faults:

| Class | Share | Explanation | Can the system help? |
|---|---|---|---|
| The bots ran late themselves | 81% | One thread plays 1,700 bots, and gets what the hypervisor, the tunnel and the host leave | Only by being cheaper, or by moving fewer of them across the tunnel |
| Beside a starved machine | 10% | A cell can shun two of five, and a group with two starved replicas waits | No, in a cell that has several |
| A silent path | 4.1% | A witness's packets were held for over 200 ms. The likely cause is that the tunnel shares the same full cores | No |
| A core stood still | 1.7% | The hypervisor took it for over 100 ms | It is a failover |
| Beside a full machine | 1.7% | It had probably taken a shunned machine's clients | By moving fewer |
| A slow sync | 1.2% | The witness's own sync was slow too | No |
| Unexplained | 0.2% | | |

The long joins and the dropped clients are probably the bots' too, since a full thread gives a sixteenth of its time to replaying. Admission refused matches in cell 13, which it found too busy to lose a machine.
The rule covers only the measured time, so a breach in the ramp-up counts even on a starved machine.

**What is left to try.** Clients could go home when a verdict ends. A shunned edge could move only as many as the others can take without waiting for a core.
Neither would reach the bound here, since the control does not: two of these cores cannot carry a host, its 1,700 players and their network while a tenth is stolen.

## The store, and the procedure for 1,000

100 hosts made 850 requests a second of one store: 470 reads, 190 listings, 170 writes and 16 deletions. It used 0.47 cores and 950 MB, and its machine's tunnel 0.7 cores.
In five minutes it took 7.1 GB of live copies and 0.35 GB of replays. One store for 1,000 would need 75 GB, which none of these machines has, so each 100 hosts get a store, on a six-core machine that is also a host.
`rehearse` runs several stores. With etcd's machine, that makes 2,046 cores.

| Step | On 100 | Expected on 1,000 |
|---|---|---|
| Starting the machines | 93 s | 710 s, from 364 s for 500 |
| Copying the build | 26 s | 40 s |
| Starting and checking every cell | 21 s and 35 s | 70 s |
| Ramp-up, and the measured time | 90 s and 210 s | The same |
| Until all results were on machine 0 | 39 s, 332 MB | 45 s, 3.3 GB |
| Merging, on one core | 49 s and 1.3 GB, or 68 s with 15 faults | 13 GB, and about 5 minutes now that faults are judged in parallel |

The measured time is 210 s instead of 300, so that the run on 1,000 fits in 700 core-hours. The trials, the rehearsal and its control took 110.
