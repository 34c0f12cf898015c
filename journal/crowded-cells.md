# Clients stay in a cell that is slow all over

**Problem.** In [the dress rehearsal](dress-rehearsal.md), each verdict moved 1,700 clients to machines that were short of time too. Those became late, and were shunned in turn.
A client does return home, but only 20 to 55 s after a move and once the verdict has ended, which takes up to 320 s after relapses. So a spell of a second cost minutes.

**The questions, written before the run.** One machine cannot show how real hypervisors steal time, nor what a client costs across a tunnel.
On 20 two-core machines at the league's full share: do clients stay when their edge's peers have been slow too, what does that do to the commands' p99, and how late are such machines' beats?

## The rule

A shunned node always hands over its groups, which costs little. It keeps its clients if half or more of its peers have been slow in the last five minutes. Its edge then moves nobody
for a slow path either, since a starved machine's pings are late too. Once the node has stayed slow for 45 s, only those 45 s count against its peers.

The hosts decide this, by leaving such a node out of what they tell the edges. So no message and no client changed. If the peers become slow after a move, the edge takes its clients back.

| Other option | Why not |
|---|---|
| A client moves only if its standby answers sooner | Not built. It needs a new message and a new client, so released clients would gain nothing, and each client would ignore what its crowd costs the others |
| Clients return sooner | They would pay for two moves after each spell of a second |
| No verdict at all | The groups would stay on the slow machine |

## The trials

There were three runs of 100 s, one after another on the same 20 machines, with no injected fault. They took 9 core-hours. Every input was delivered once.
**The new build lacked the 45 s rule,** which came from the first run. In the second and third, half of the cells ran the old build, and the new build's cells also had
`--upstream-batch-us 14000` and `MIMALLOC_ALLOW_THP=2`. Each entry is one run: the median machine's command p99 in milliseconds, and the share of their time that the cell's bots were away.

| Cell | New, first run | New with those two settings | Old |
|---|---|---|---|
| 0, with a machine that lost about half of its time | 117, 1% | 145, 1% | 203, 20% |
| 1 | 130, 0 | 133, 0 | 128, 1% |
| 2 | 162, 0 | 150, 26% | 456, 25% |
| 3 | 128, 0 | 128, 19% | 205, 27% |
| The median of all 20 machines | 141 | 143 | 205 |
| Machines over 200 ms | 3 | 3 | 12 |

The first run's whole p99 was 398 ms, and 130.0 under the rule for starved bots. Stolen time differed from run to run, and four cells are few.

- **The rule does not stop all moves.** Where three of a node's four peers had been sound, its clients moved as before. In such cells the median machine stayed at 128 and 150 ms.
- **Wrong guess: these machines are late all the time.** After the ramp-up, 15 of 20 had a mean lateness of 5 or less. But 18 were slow at some time during the ramp-up, and that is mostly what made them count as unsteady.
  So a five-minute memory fits this test's length by luck. The first build would have kept real players for five minutes on the machine of cell 0, whose peers were sound by then.
- **Moving off a machine that stays starved helps its own players.** That machine's p99 was 1,123 ms with its clients and 630 without, at 55% stolen both times. Its peers went from 114-146 to 124-216.
- **The two settings did not move the p99.** Servers used 0.372 cores with them and 0.394 without, which four cells can hardly tell from noise.

The 45 s were chosen by replaying the first run's beats. The replay cannot show what the moves would have done to the peers.

| Memory | A lasting spell | Machines that would be told to shed their clients in the measured time |
|---|---|---|
| 300 s | None | 2, and not the worst |
| 60 s | None | 9 |
| 300 s | 15, 30 or 45 s | 4: the worst throughout, and the second worst for 40, 25 or 10 s |
| 300 s | 60 s | 3 |

**The price.** For five minutes after most of a cell has been slow, a starved machine's players stay late for 45 s instead of 2, and for as long as its peers keep having slow spells. Nothing was measured with remote players.

## Hosts without edges

The simulator's overload seeds 51002505 and 51003286 had five hosts, of which three had edges. The other two were never late, so two of the three edges were shunned, and the cell did not recover in time.
A node with an edge is now compared only with peers that have one. Both seeds pass, though the first still has two verdicts.

That left 2 of 150 fresh overload seeds failing, 54000022 and 54000080, both with two hosts that have edges and one gateway. One of the three edges returned empty from a fault, and made the other two seem slow.
Hosts and gateways were counted apart, so both were shunned. A second edge is now shunned only if half of all edges stay in use, and both seeds pass. That changes nothing where every host has an edge, or none.

## What the bots cost

Stolen time does not explain why they cost more than on 500 machines. Where under 3% was stolen, they used 0.17 cores then and 0.25 in the rehearsal's control. Every bot now keeps a standby on another machine,
where nine in ten had none. That is only a guess at the cause, since a local comparison was spoilt by other load.

## A false report of P17

The first two runs reported that turn 4,800 of a forged match had diverged with no flag. That match is created with 6,000 turns, and none of its bots played a later one, probably because one on the starved machine was still replaying.
No flag can be in a turn that was there before the report, so the load tester now counts its 40 turns from the match's age at the earliest.
