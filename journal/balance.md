# Load follows the machines

**The problem.** Three hosts with 600 long matches got three more. A minute later those held nothing, yet `cell_busy_ratio` had halved, from 0.14 to 0.07.
A host that came back blank after its replacement stayed empty, while the other host of its zone held all 600. Only new matches evened that out.

## Who decides

The options were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| Each leader moves its own groups, as CockroachDB's do | All see the same empty host, and overshoot. It takes random delays or reservations to stop that |
| The key group keeps a plan | It would need a new record, for something that can be worked out again in a second |
| **The lowest host asks, and then orders, once a second** | The plan is a pure function of one round of answers. Leaders check each order, so the planner is trusted with nothing |

## What is measured

A match's work is its turns a second, times its seats and its turns' size. An edge's is the turns that it wrote to players in 10 s.
Processor time was not taken. It cannot be divided among groups, it falls for each turn as a thread fills, and one virtual machine spends 1.5 times as much as another on the same players.
Moves that chased it would not come to rest. Admission does go by processor time, and by the busiest node's, since that one runs short first.

Replicas and leaders are evened out separately, and each move lowers a sum of squares. Moves begin at a gap of 15% of the mean, and end at 5%.
Two hosts of one zone share no group, so a leader may have to go by way of a third host.

## How things move

- **A replica** moves as a lost one is replaced. Its learner counts neither as recovering nor against `health`, or a new host would be unready for as long as it fills.
- **A leader** needs another order of succession, or the group would go back to its old home. Promoting a host that is a voter already puts it last, so the log needed no new entry.
- **A player** cannot be sent `Move`. The SDK would go to its standby, wherever that is, and return home 20 s later. The new message `Home` changes where home is, and the return does the rest.
  Older clients stay. In 3 of 24 simulated runs with faults, an edge ended with only such players, at up to 1.5 times the mean.

A group has four voters for two commits, and in a cell of three zones two of those share one. [That zone's failure then stops it](../docs/known-issues.md#zone-fails-during-a-move).
Joint consensus would close the gap. It was not built, because the model checker does not cover its quorums.

## Results

Each figure is **one run**, on a machine that other work kept at a load of 40 to 90.

| Scene | Before | After |
|---|---|---|
| Three hosts with 600 matches get three more: rooms held a minute later | 600 and 0 | 300 on each |
| One of six comes back blank: rooms held a minute later | 0, beside 600 | 299 to 301 on each |

| `scripts/elastic grow` | Busiest over mean: rooms, players' turns, processor | Moves: replicas, leaders, players | Later moves | Command p99 | Smooth | Violations |
|---|---|---|---|---|---|---|
| 610 matches, 3,104 players | 1.17, 1.01, 1.03 | 35, 14, 1,482 | 0 | 110.8 ms | 1.0 | 0 |
| 1,220 matches, 6,348 players | 1.10, 1.01, 1.05 | 67, 25, 2,818 | 0 | 111.6 ms | 1.0 | 0 |

Rooms are not work: a group of large matches counts for several others. A first run of the larger size measured nothing, since its one thread of bots ran 37 s late.

Three of six hosts with 1 GB each were decommissioned at once in 11 s. With all six on one busy disk, two runs broke promises 94 and 60 times, with gaps of up to 471 ms. With their data in memory
none broke, and the longest gap was 144 ms. A decommission copies all its groups at once, and is not paced as these moves are.

## What failed on the way

All were found in the simulator.

- **Most moves were abandoned.** A learner's copy made its host count as recovering, and nothing moves while a host recovers. The planner's word that the replica was only moving in could
  arrive after the leader's first message. The leader now says so itself.
- **Handovers to a new home often timed out,** and cost 130 ms. Raft lets no replica stand for election while it has a change of members to apply. The leader now waits 500 ms,
  and the latest turn of a whole growth is under 30 ms late on fast links and disks.
- **Players overshot by 7%,** and some were sent back a minute later. The count of turns was up to a second older than the time that it was divided by.
- **Players moved just after a fault,** while others were still going home, because a measurement from before the fault counted as complete.
- **One host led 1.6 times its share.** Groups counted for their home, even when that was behind a slow link and was never handed them. That was seed 6008 of `--mix growth,even`, which fails on bd5ec820
  and passes on 15e78919. So do seeds 6000 to 6023 with the rule on late machines, and their busiest host had 1.18 times the mean.

## After a burst

`burst-udp` had begun to break P10 after the dead host's return. So f746de52 was run in turn with a copy whose only change was that balancing was off. Times are in milliseconds.

| Balancing | Waited for real cores, s | Bystanders' p99: the fault's first second; from 7 s after the return | Gap p99 | Violations |
|---|---|---|---|---|
| Off | 1,455 | It timed out | | |
| On | 325 | 635; 362 to 7,450 | 3,272 | 22,622 |
| Off | 2 | 188; 115 to 121 | 339 | 0 |
| On | 33 | 372; 130 to 295 | 412 | 13 |

Other tenants spoiled the first pair, and took some time from the last run. We blamed balancing all the same, and expected to find copies or handovers that were too large. **That was wrong.**
Two more runs logged every move and handover, and each node's late beats and busy time. Balancing was on in both.

| Waited for real cores, s | Moves before the fault | Moves after it | Bystanders' p99 from 5 s after the return | Busiest edge then | Violations |
|---|---|---|---|---|---|
| 4 | One order to move players, 13 s before the measured time | None | 115 to 129, and 173 in one second | 77 to 86% | 0 |
| 48 | None | None | 124 to 260, mostly over 150 | 83 to 95% | 3 |

No replica moved and no group got a new home in either run. The 30 groups of the dead host went back to it within two seconds, which cost nothing in the quiet run.
Nor could a move have come 7 s after the return, since the cell must first be calm for 3 s and uneven for 10.

**The delay needs no move at all.** It lasts for as long as 20,000 clients are going home, each with two handshakes, and it came in just those runs that waited for their cores. At 85% busy the edges have nothing to spare for that.

**The one order was a bug.** Edges reported every turn that they had written to a player, and a player who joins a marathon is written 41,000 at once. So the planner moved players for good, to even out a load that was over in seconds.
The edges were 64 to 74% busy before that order, and 46 to 71% after it. They now leave out the turns of a player who is catching up. That may have hurt the earlier runs, whose moves were not logged.

**That fix does not end the delay.** In two runs of abd1ca97, which waited 94 and 37 s for real cores, no group was moved, and P10 broke 179 and 16 times.
The first had 116 to 504 ms from the return on. The second had 115 to 138, but for six seconds of 159 to 238. Spreading the clients' return over a longer time was not tried.

`starved-two` held in the same sitting, in one undisturbed run: its hit players' p99 was 115, and their gap's 161.

## Machines that wait for their cores

A move costs its hosts some work, so it should not begin where turns are late already. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Pace moves by how busy the threads are | A cell grows because it is busy, and would then be slowest to use its new hosts |
| Move nothing while any node is late | Among machines that are always late, a replacement would stay empty for good |
| Abandon a move when a node becomes late | A copy that makes its host late would be begun again and again |
| **While any node has had 12 late beats of 128 in the last 10 s, move no player, and begin one round of moves in two minutes** | A sound machine has up to 8. The cell of `burst-udp` had 10 to 40 once it was full, and that of `scripts/elastic` at most 1 |

With this rule, beside `scripts/day` on 32 cores. The first two runs together waited 6 s for real cores, and the last two 145 s.

| `scripts/elastic` | Busiest over mean: rooms, players' turns, processor | Moves: replicas, leaders, players | Later moves | Command p99 | Violations |
|---|---|---|---|---|---|
| `grow` | 1.10, 1.00, 1.03 | 67, 27, 2,958 | 0 | 108 ms | 0 |
| `replace` | 1.14, 1.01, 1.09 | 22, 19, 264 | 0 | 108 ms | 0 |
| `grow` | 1.10, 1.02, 1.07 | 67, 22, 2,790 | 0 | 108 ms | 0 |
| `replace` | 1.18, **1.20,** 1.08 | 23, 19, 230 | **230** | 108 ms | 0 |

**The last run missed its claim,** since its players moved only after the two minutes. This rule is the likely cause, though nothing was logged: one late moment begins the players' minute of waiting anew.
Restarting only their 10 s of measurement would cost less, and was not tried. `scripts/host-return` held in one quiet run, with a longest gap of 185 ms.

Counts of rooms are not evened out: in [the day](day.md#on-quiet-cores) one host led 1.47 times the mean.

**A small cell with short matches never comes to rest.** With 23 matches on each host, in groups of four, chance alone opens a gap of 15% about twice a minute, and each time a dozen groups move. A group of the default size seldom fits such a gap.
