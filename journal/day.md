# A league's day

**The problem.** Growing, shrinking, a dead zone and a lost cell had each been tested alone, and the load tester always named its cell. `scripts/day` plays them
together, with a matchmaker that leaves the cell to the cluster and bots that follow their passes. The dead machines are frozen, since a killed process sends the resets that a dead machine does not.

## Creates within a second

A call to a frozen host took 1.5 s to fail, and one to a frozen cell 8 s or more. Every node has to find that out for itself, so with 4,000 creates in the day, far more than four would be slow.

| Option | Outcome |
|---|---|
| Shorter timeouts | Not built. They would fail on a cold path, where a first packet can take seconds. |
| Repeat any slow call at a second host | Not built. A busy cell would get each call several times. |
| Tell other nodes of a dead cell | Not built. One node that is cut off would mislead the rest. |
| **Probe the host of a slow call, and move on only if another answers first** | Kept. Within a cell, the core's failure detector must agree. |
| Give a cell that has just been answering a fixed 0.65 s, and one that is known to be down 0.1 s | The zone cost no slow create, but the lost cell cost 14. It would also probe every host for each call to another continent. |
| **Give it five times 0.1 s and its measured round trip, and 25 ms** | Kept. |

The load tester changed along with that last row, so neither was measured alone. It had avoided the host that refused a key, and sent the new key to one that had yet to find the cell dead.

A node that has not heard from a cell for 15 s still takes 5 to 8 s to give it up. Among 200 cells that is the usual case. So each node then has one slow create for each lost cell, of millions in a day.

## Every run

All had their data in memory, and no distance between regions.

| Run | Cores | Creates within 1 s | Outcome |
|---|---|---|---|
| 30% of the load, before the last row above | Shared | 98.7% of 1,173 | Failed. The build had no `decommission`, and the script killed those hosts all the same. |
| Full | Shared, at a load average of 90 | 35% of 3,109 | Failed. Bots ran 3 s late, and P7, P8, P10 and P13 broke. Starved cells passed for dead, and 19 matches were spare, since the matchmaker changes its key while a hedged try is still out. |
| Full | Eight quiet ones | 100% of 4,020; the slowest took 838 ms | Passed, with 3,196 players at the peak. 211 creates were retried, and 3,769 repeats all got their match. Command p99 was 109 ms, and the longest gap 504 ms. Each cell shrank in 7 s. |
| Full, on a later build | The same | 99.98% of 4,020; one took 1,315 ms | Passed, with 3,289 players. Command p99 was 112 ms, and the longest gap in the failover 519 ms. The bots once ran 0.66 s late. |

Only 90% and 79% of player-minutes were smooth in those two. Some players waited 0.5 s when the zone died, where a standby should take less, and we did not find out why.
The history checker sees every match of 200 of the 2,100 slots. The bots check the turns of all.

## Machines that are replaced

The day now goes on for seven minutes. The lost cell is given up, a machine of each cell dies and is removed for its silence, and a zone is destroyed and replaced ([dead-machines](dead-machines.md)).
Six hundred long matches were added, since short ones even the load out by themselves. The script had stopped working unnoticed: it waited for `health` before the `init` that `health` now asks for.

Its first three runs used a test build, on 32 cores with a load average of 60 to 110.

| Load | Bots ran late by | Outcome |
|---|---|---|
| 20%, before balancing and live copies | 2.3 s | Both replacements worked. P8, P10 and P13 broke, and nodes were shunned 6 times |
| 70%, before live copies | 49 s | Starved, and nearly every claim failed. No match was cut off. The busiest host had up to 2.9 times the mean of players, 1.6 of leaders and 1.2 of replicas |
| 15% | 2.3 s | Both replacements worked, and the feed had all 16 of the lost cell's long matches as cut off. P8, P10 and P13 broke, and nodes were shunned 11 times. Cells this small are not balanced |

### More results than matches

In the first and the last of those runs the feeds had more labels than the bots had played matches, once 638 for 633. We guessed that the bots had given up on some creates, which was wrong.
Another overloaded run at 15% logged all 3,962 tries of its creates, and had 788 results under 744 labels for 735 matches. **The servers gave no wrong answer.**

- None of the 886 keys that were answered got two matches. Every match that the bots were given outside the lost cell had its result.
- 53 matches were spare. Each belonged to a key that the matchmaker had dropped when one host said that its cell was down, while a try at another host was still out. 44 of those tries succeeded later, and 9 were never answered.
  No match belonged to a key all of whose tries had been refused in that way, which is what [the API promises](../docs/backend/api.md#idempotency-keys).
- For 9 labels, the match that the bots played was in the lost cell, which the script leaves out. Only the spare one was counted.

The matchmaker could wait for all its tries, but a frozen host answers none, so it would then wait until the lost cell was retired. It stays as it is, and a spare match still fails the day.

### On quiet cores

These runs were at full load, on 32 cores.

| Run | Claims that held | Outcome |
|---|---|---|
| Beside both scenes of `scripts/elastic` | 9 of 10 | 5,160 results for 5,160 matches, no shunning, no violation, and a command p99 of 109 ms. The busiest hosts led up to 1.47 times the mean of rooms |
| The same on abd1ca97, with the measure below. Its cores waited 145 s for real ones | **10 of 10** | 5,135 results for 5,135 matches, no shunning, no violation, and a command p99 of 109 ms. The busiest hosts had 1.06 times the mean of players, 1.11 of leaders' work and 1.05 of replicas'. By count, one led 1.30 times the mean of live matches |

**The script and the cell measured different things.** The script counted rooms, with those that linger for a minute after their end. The cell evens out the work of live matches, and a marathon is a duel where a ladder match has five seats.
In one cell with that mix, the busiest host led 1.3 to 1.4 times the mean of rooms, and 1.03 to 1.14 times the mean of seats and live rooms together. By seats alone it was 1.09 to 1.25.
The script now adds up seats and live rooms from the list of matches. **That is the measure that the cell itself evens out, and it was chosen after the count had failed.** The count of live matches is still printed, and is not judged.

**Some players wait 1.5 s when a zone dies,** against 0.19 s for a machine. That is over 1% of those hit, and within P8's 2 s. Only 86% of player-minutes were smooth. It was not traced. By reading, a player on its way home has its standby there, even in the zone of its present edge.
