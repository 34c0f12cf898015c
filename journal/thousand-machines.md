# Getting ready for 1,000 machines

## What only many machines can answer

Written before any machine was borrowed. One 32-core machine can run 200 hosts, but with a fiftieth of their load, one kernel, one clock and no real network.

| Machines | The question |
|---|---|
| 10, at a light load | Do the scripts work where commands, power cuts and the fetching of results are real? |
| 100 | With every machine at its full share, do the promises and bounds hold through real faults, with today's recovery rules and with keyed creates that name no cell? How long does each step take, and how large are the records? |
| 1,000 | Does one machine cost the same among 1,000 as among 100? Do joins and creates keep their bounds when first packets are really slow, and one match has 15,000 spectators? Does etcd bear 1,000 hosts that start together? Do ten failures at once stay apart? |

## A spectator's slow first edge

Among more than 256 of these machines, a first packet to a new peer can take seconds. A client gave its first edge 900 ms and each later one 250, so a spectator
whose four edges abroad were slow reached a near one after 1.65 s. A spectator has no seat for a late `Hello` to take, so it now gives the first 250 ms too, unless it has connected.

With 25 hosts in network namespaces, and first packets between cells held for up to 2 s each way, the join p99 fell from 1,779 to 1,296 ms. That is one run of each, side by side on four quiet
cores each, and before the second mistake below was undone. Afterwards, a second pair gave 1,766 and 1,133. In all four, 479 to 504 spectators ended up abroad. On cores that other work was filling, the old build had 3.5 and 22.7 s, and the new one 1.2, 6.8, 16.5 and 19.6.
Where we looked, most of the long waits were for the API, so racing does nothing for full cores.

- **Mistake: it broke the fallback to TLS,** which only a new dial after 900 ms began. Dials that are under way now add TLS themselves.
- **Mistake: keeping every attempt for 4 s,** so that any slow path could still win. At three overloaded edges a spectator then had none left to dial, and took their slow answers
  for a long path. The simulator found joins stuck for over 10 s in 2 of 650 seeds. Later attempts again get 900 ms.
- **Not done in browsers.** They do not say when TCP has connected, so every spectator with a round trip over 80 ms would dial twice.
- **Not done: a near edge second in the pass.** It would send nearly all of 15,000 spectators to five hosts.

## The first keyed creates

A key's home asks every other cell once before it takes its first key. It asked in series, and saved the answers only at the end. Among 200 cells at 300 ms a call, no try
outlasts a caller's timeout, and all tries make the same calls. We found that by reading. A slow search now reports to the home every 500 ms, and each key asks in its own order.
In the core's test, 500 tries among 50 cells made 4,969 calls instead of 24,500. Asking all cells at once would be quicker for one try, but 1,000 hosts would open 200,000 paths together.

If cells already hold keys of creates that named them, the search went on for an hour, which the step `check` avoided by coming first. [A second design](idempotency.md#the-second-design) has since replaced that search.

## Rehearsals

| Where | Load | Command p99, ms | Join p99, ms | Keyed creates' p99, ms | Promises |
|---|---|---|---|---|---|
| 10 hosts on eight quiet cores | Full | 113 | 122 | 1,896 | Held |
| 200 hosts on cores that other work was filling | 1% | **131** | **2,202** | 7,760 | Held |
| 10 virtual machines, with a debug build | 30% | 120 | 643 | 100 | Held |

## The run on 100

[The tables below](#the-three-runs-on-100) have the figures. Starting the machines took 90 s, copying the build and checking every cell 24 s, and fetching the results 9 s.

At 0098ee34 the command p99 was 168 ms, so the run on 1,000 has to wait. The median machine was 45% busy: 17% for the host, 10% for the bots, and the rest for the tunnel, the kernel and the witness.
The hypervisor stole up to 55% for tens of seconds, on some machines before the load began. It did so in pieces too short for the rule. Of 293,485 late turns, 212,095 came beside such a machine and
80,665 from late bots. Only 479 came beside one that was full without being starved, and 246 have no explanation.

`deploy/league/starve` steals in slices of about 10 ms from two machines of one cell. These cores are faster and have no tunnel, so it takes 70% to fill them. One run of each build gave these command p99s:

| Build | 70% stolen | 45% stolen | The cell's other machines |
|---|---|---|---|
| d10dfc9b | 233 | 146 | 126 |
| 0098ee34 | 312, and P10 broke | 153 | 128 to 130 |

So the older build suffers too, though one run cannot show that the newer is no worse. At best, cheaper code would move a machine from the first column to the second, which is still over the bound.
Nine bots in ten are tied to their machine's edge and share its cores, so no server could have hidden the loss from them.

## One more run on 100

The question, written beforehand: e87e2c4b has a cheaper edge and cheaper bots. Does that leave enough room to keep the bound on machines that are really starved, and that pay for a tunnel?

It does not. The host and the bots each cost a tenth less, the mean stolen share was 6.7% against 6.3%, and the p99 was 157 ms. Every late turn came beside a starved machine or from late bots.
A machine's p99 and its count of starved seconds had a correlation of 0.91. Machines 15 and 89 lost nearly the same share in every ten seconds until one was switched off, so they probably shared a real machine.
If our own machines crowd each other, 1,000 will be no better.

Before that run, `rehearse` passed with this build at 30% of the load, and three times did not at full load, on a machine that other work was filling. One of those was cut short, and the other two
broke promises about time and dropped 13 and 31 clients. In both, the first fault came before all the players were in. Side by side, this build had seated 935 players where 0098ee34 had 1,136,
for an eighth less processor time. We did not find out why. On the 100 machines no client was dropped.

## The three runs on 100

Times are in milliseconds.

| Commit | [e87e2c4b](../benchmark-results/100-two-core-machines-run-3.json) ([rule](../benchmark-results/100-two-core-machines-run-3-under-the-rule.json)) | [0098ee34](../benchmark-results/100-two-core-machines-run-2.json) ([rule](../benchmark-results/100-two-core-machines-run-2-under-the-rule.json)) | [e598eb2](../benchmark-results/100-two-core-machines.json) ([rule](../benchmark-results/100-two-core-machines-under-the-rule.json)) |
|---|---|---|---|
| Seconds measured, and those after the last spectator joined | 300, 180 | 300, 180 | 180, 60 |
| Matches | 30,000 | 30,000 | 30,000 |
| Players and spectators counted | 146,543 and 18,801 | 146,543 and 18,803 | 146,535 and 19,226 |
| Players who dialled their leader's machine and kept a standby | 10.2% | 10.2% | 10.2% |
| Inputs, all delivered | 97.6 million | 97.6 million | 58.7 million |
| Command p99 (bound 130) | **157** | **168** | 125 |
| Failover gap: p99 in the worst fault (aim 300), longest (bound 2,000) | **519**, 519 | **549**, 549 | 253, 284 |
| Join p99 (bound 2,000) | 229 | 222 | 226 |
| Failed joins and dropped clients | 0 | 0 | 0 |
| Keyed creates that named no cell: made, p99, failed or duplicated | 6,269, 210, 0 | 6,270, 237, 0 | None |
| Smooth player-minutes | 92.6% | 92.0% | 98.6% |
| Longest wait in the worst match | 587 | 1,467 | 359 |
| Elections that no fault explains | 26 | 15 | 0 |
| Faults that nobody injected: all, and in the measured time | 2, 0 | 6, 0 | 6, 0 |
| Promises broken without the rule | **P10 twice, P12 5 times** | **P10 17 times, P12 6 times** | **P10 once** |
| Promises broken under the rule | **The same** | **The same** | None |

P10 and P12 bound how late a turn may come.

| One machine: the median, and the worst | e87e2c4b | 0098ee34 | e598eb2 |
|---|---|---|---|
| Command p99 | 123, **287** | 127, **306** | 123, **179** |
| Cores used by its server | 0.30, 0.40 | 0.33, 0.47 | 0.36, 0.46 |
| Cores used by its bots | 0.17, 0.24 | 0.19, 0.26 | 0.21, 0.27 |
| Busy, as it saw itself | 42%, 57% | 45%, 62% | 49%, 63% |
| Time stolen by its hypervisor | 5%, 38% | 5%, 23% | 3%, 39% |
| Its server's memory, MB | 241, 334 | 225, 295 | 180, 213 |

A machine's latency followed the time that it lost. We chose these classes after the run at 0098ee34.

| Seconds in which a fifth or more was stolen | Machines at e87e2c4b | Their command p99: median, worst | Machines at 0098ee34 | Theirs |
|---|---|---|---|---|
| Under 15 | 41 | 119, 134 | 43 | 122, 194 |
| 15 to 44 | 34 | 126, 188 | 34 | 129, 242 |
| 45 or more | 23 | 184, 287 | 21 | 210, 306 |

## Going on to 1,000

Written before the machines were borrowed. The run on 100 had not passed its gate: twice it met every condition but the command p99. The run on 1,000 was due regardless of the build, and we had no
cure for stolen time. So we go on at 3ab95a5c, and expect to miss that bound again. The questions at the top of this page do not depend on it.

`rehearse` ran first with that build: 10 hosts at full load on twelve cores, beside compilers on the others. Every promise held, and the command p99 was 142 ms.

On 8 January 2027 we asked for 1,000 machines, and were told that at most 500 could be had. We take those, each with its full share, and will ask for 1,000 again. First packets are slow among 500 too,
so they answer the same questions at half the size, early enough to mend what breaks.

## The run on 500

[The tables below](#the-figures-of-the-runs-on-500-and-on-100) have the figures. It took 975 s and 273 core-hours: 364 s to start the machines, 86 to copy the build and check every cell, 150 to seat the players, 300 measured,
and 70 to fetch the results. Merging them took 23 s. Nothing was done by hand but fetching two large records again.

- **Our fear of slow first packets was wrong,** at this size. The join p99 is that of 100 machines. Every host knew all 100 cells within 7 s of its start, and had made its first keyed create within 10.
- **So was our guess that more machines would crowd each other more.** 18% were starved for 45 s or more, against 23% among 100. The p99 fell from 157 to 130.8 ms, though a server used as much processor time as before.
- The three listed breaches of P12 are spectators of machine 2, in a second of which 56% was stolen there.
- Machine 453 lost 66 to 85% of its time for six seconds. Its own bots ran 2.5 s late, and the rule counts them as players who waited for a failover.
  The other four machines of its cell saw gaps of 865 ms, where a dead host costs 200. A host that is nearly dead is thus worse than a dead one.
- `return_gap_max_ms` is 1,639, but that gap was on machine 299, which was starved, and far from the machine that was returning.

### The figures of the runs on 500 and on 100

Small virtual machines also stall by themselves. So a [rule](../deploy/league/README.md#witnesses), fixed beforehand, counts it as a fault when a machine stood still for over 100 ms, or a path was silent for over 200 ms.
Each run has a report without the rule and one under it. If a hypervisor took a machine's time in shorter pieces, both reports count the late turns against Ironfield. The rule was extended to such machines only after these runs. Times are in milliseconds.

| | [500 machines](../benchmark-results/500-two-core-machines.json) ([rule](../benchmark-results/500-two-core-machines-under-the-rule.json)) | [100 machines](../benchmark-results/100-two-core-machines-run-3.json) ([rule](../benchmark-results/100-two-core-machines-run-3-under-the-rule.json)) |
|---|---|---|
| Commit | 3ab95a5c | e87e2c4b |
| Seconds measured, and those after the last spectator joined | 300, 180 | 300, 180 |
| Matches | 150,000 | 30,000 |
| Players and spectators counted | 740,855 and 93,847 | 146,543 and 18,801 |
| Players who dialled their leader's machine and kept a standby | 10.2% | 10.2% |
| Inputs, all delivered | 499 million | 97.6 million |
| Command p99 (bound 130) | **130.8** | **157** |
| Failover gap in the worst injected fault: p99 (aim 300), longest (bound 2,000) | 240, 242 | **519**, 519 |
| The same under the rule | **2,448, 2,530** | **519**, 519 |
| Join p99 (bound 2,000) | 226 | 229 |
| Failed joins and dropped clients | 0 | 0 |
| Keyed creates that named no cell: made, p99, failed or duplicated | 32,009, 246, 0 | 6,269, 210, 0 |
| Smooth player-minutes | 95.2% | 92.6% |
| Longest wait in the worst match | 2,530 | 587 |
| Elections that no injected fault explains | 269 | 26 |
| Faults that nobody injected: all, and in the measured time | 65, 12 | 2, 0 |
| Promises broken without the rule | **P12 5 times** | **P10 twice, P12 5 times** |
| Promises broken under the rule | **P12 5 times, P8 2,336 times** | **The same** |

P8, P10 and P12 bound how late a turn may come. The breaches of P8 are 441 players of one machine, counted in up to six faults that overlap. For six seconds, two thirds or more of its time was stolen,
and its bots themselves ran 2.5 s late. The cell's other players waited up to 867 ms.

| One machine: the median, and the worst | Among 500 | Among 100 |
|---|---|---|
| Command p99 | 121, **1,088** | 123, **287** |
| Cores used by its server | 0.31, 0.45 | 0.30, 0.40 |
| Cores used by its bots | 0.18, 0.27 | 0.17, 0.24 |
| Busy, as it saw itself | 43%, 62% | 42%, 57% |
| Time stolen by its hypervisor | 5%, 42% | 5%, 38% |
| Its server's memory, MB | 229, 359 | 241, 334 |

A machine's latency followed the time that it lost. `deploy/league/starve` [reproduces that](thousand-machines.md#the-run-on-100) on one machine.

| Seconds in which a fifth or more was stolen | Machines among 500 | Their command p99: median, worst |
|---|---|---|
| Under 15 | 236 | 119, 161 |
| 15 to 44 | 167 | 122, 220 |
| 45 or more | 91 | 174, 1,088 |

### Their set-up

Each machine ran one host with one edge thread, and about 1,700 bots, each with its own socket and simulation. Cells had five hosts. Clients used UDP, and servers
encrypted everything between them. A spectator of another cell's match used the edges of its pass. The machines' network is a tunnel that runs on their own cores and carries packets
of up to 60,000 bytes. Their processors differ in speed by up to a factor of two. One machine had six more cores for etcd, and these faults came in turn, each in another cell:

1. One machine lost power, and its host came back after 25 s.
2. One was frozen for 20 s.
3. One was silently cut off for 25 s.
4. etcd was stopped for good.
5. 1% of the machines lost power at once and for good, no two in a cell.

### A starved host that avoids leading: built, and taken back

A host added up its own stalls, and avoided leading for 30 s once they were 300 ms over a twentieth of its time. The commit is "Have a host that is starved of processor time avoid leading".
These are three runs of each in turn of `deploy/league/starve DIR 85 60`, on eight cores of a machine whose other cores were full. Times are in milliseconds.

| | Without the rule | With it |
|---|---|---|
| Command p99 on the machine that lost 85% | 848, 800, 909 | 765, 699, 534 |
| The same on the three that lost nothing, their median | 288, 146, 148 | 134, 142, 151 |
| Their longest gap | 926, 319, 692 | 616, 496, 357 |
| Smooth player-minutes | 30%, 79%, 78% | 78%, 78%, 78% |
| Elections | 4, 2, 4 | 1, 2, 0 |

Both broke promises in every run, and the machine that lost 60% never met the rule. The others gained nothing beyond the noise. We think that elections had already moved most groups,
and that those who still suffer are the 2% of their players who use the starved *edge*, and stay on it. So the next thing to try is a client that leaves an edge which is often late.
The rule would also have moved groups in a burst, when hosts can least afford that.
