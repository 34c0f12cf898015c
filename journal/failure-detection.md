# Failure detection: one heartbeat for a host, not one for each group

**Problem.** Players notice a gap of about 250 ms. When a leader's machine died silently, its followers waited
370 ms, and the election itself then took 12 to 29 ms. So nearly all of the hosts' share of a failover was waiting.
The wait could not simply be cut, because a group's leader speaks only once a turn, which is every 100 ms.

## Options

| Option | Result |
|---|---|
| A timer of 150 ms for each group | An independent review measured gaps of 161 to 262 ms. A leader may be only 50 ms late. |
| A heartbeat every 25 ms for each group | The same review measured 162 to 211 ms, at about 5 µs a match-turn. |
| **A heartbeat between each pair of hosts** | Chosen. Its cost does not grow with the number of groups. |

Each host sends something to every other four times in its *failure timeout*, which is 100 ms by default. Any
message counts, so only the pauses in ordinary traffic need a heartbeat. A host that is silent for the timeout and
one measured round trip is *suspected*, and every group that it leads holds an election at once.

Both timings are in one binary. With `--failure-timeout-ms 400`, the status that hosts send ten times a second
is heartbeat enough, and the groups' own timers always fire first, as they did before. A host announces its timeout in its
status, and its peers use the longer of theirs and its own, so the setting can be changed one host at a time.

## Measurements

In the simulator, with links of 1 ms and syncs of 2 ms, the leader dies at 50 points of the period. The next turn was at most
87, 122, 168 and 382 ms late, with timeouts of 60, 100, 150 and 400 ms.

On real processes, `ironfield league workloads/leader-dies.toml --host-flag=--failure-timeout-ms=T` times the hosts' share
alone, since its players are on gateways that stay up. The gap includes the period. These runs took turns.

| Machine | Rooms of the dead host | Gap p99 with 400, ms | Gap p99 with 100, ms |
|---|---|---|---|
| Overloaded by other work | 900 | 1,672, 456, 530 | 239, 236, 524 |

On the overloaded machine five of the six runs broke P10 (keeps the rate), and in the run of 524 ms the disk's syncs took 160 ms.
None had an unplanned election. Nor did one run of `evening.toml` with a load average of 70 on 32 cores, though hosts suspected
each other ten times. That run was so short of processor time that it missed its bounds on delay.

Still to be measured are the full 3,000 rooms, and `steady.toml` and `evening.toml` on a quiet machine.

**Processor time.** In `steady.toml --scale 0.3` over `udp` on that machine, the replica threads took 15.5, 16.9 and 16.2 µs a
match-turn with 400, and 19.0, 18.5 and 16.5 with 100. So heartbeats cost about 2 µs there, with noise of the same size, where
we aimed for 1.5. That is for hosts that lead only 300 rooms. The cost is for each host, and a busier one has fewer pauses to fill.

## False alarms

A machine that stalls looks dead. An election is always safe, so the question is only what it costs. These are the
longest waits beyond one period in the simulator, over 40 runs for each stall of the leader's machine.

| Stall, ms | Timeout of 100 ms | Timeout of 400 ms |
|---|---|---|
| 75 | 75 | 75 |
| 90 | 97 | 91 |
| 100 | 118 | 101 |
| 110 | 110 | 110 |
| 150 | 114 | 148 |
| 300 | 114 | 297 |
| 500 | 114 | 377 |

So a stall of about 85 to 110 ms can cost up to one election more than it did, and every longer one costs less.
Five rules keep it so.

- **A host does not hold its own stall against others.** Time in which it did not run is taken off every silence.
  We chose this over a grace period after each stall, which an overloaded host would renew for ever.
- **One follower cannot unseat a leader.** The other ignores its pre-vote unless it, too, has missed a heartbeat.
- **A leader may wake between the pre-vote and the vote,** and append. The candidate has then deposed it and
  cannot win, so a replica with the longer log stands at once, where it used to wait out a whole timeout.
- **A replica that has voted supports its candidate** for as long as that needs to win. Otherwise the old leader,
  which has the longest log, would use the last rule to spoil an election that was going well.
- **A group does not return** to a host until that has not been suspected for 3 s. A host that stalls every 2 s loses
  its groups once.

## What did not have to shrink

We expected to scale every timer down with the new one. Most must not be.

- **The groups' own timers** are multiples of a group's heartbeat, which is a little over a turn. They remain as the fallback
  for a leader that has stepped down on a live host, and for a cell that still uses format 1. They are now derived from
  `GROUP_HEARTBEAT_INTERVAL`, in the host and in the edge.
- **There is no lease.** `IN_TOUCH` looked like one. But every final answer already waits for an entry to be saved, and
  it only guides handovers and reports on health. It is now named and described as such.
- **The edge** learns of a new leader from that leader, so no failover waits for its 500 ms. That time only decides when
  clients are sent away, and shorter timers for that have caused a storm of redials before.

What does follow the failure timeout is the heartbeat (a quarter), the end of leader stickiness (half), and the step
between one replica's turn to stand and the next one's (half, and at most 100 ms).

## Found beside it

**The second in line waited for a first that could not win.** If the leader's last entry reached only the second, that one
still waited for its place. That is the review's gap of 262 ms. It now stands at once.

**Split votes on slow links.** A group of four voters, with one dead and one 1.85 s away, was once seen leaderless for
13 s. Where a round trip is longer than the step, two replicas grant each other's pre-votes and then split the vote.
Now the one with the shorter log, or the later place, gives way once. In 120 simulated runs of that case, the longest time
without a leader fell from 30 s to 7.8 s. The rest is the three to four round trips that an election needs.

**A drain could make a turn over 200 ms late,** with syncs of 15 ms and links of 8 ms. A handover was four syncs in a
row: two for the votes, the new term's first entry, and then the first turn. The old leader now says what is committed, so
the successor closes a turn without waiting for that entry. These are 300 simulated drains on such hosts.

| | Median of each run's latest turn, ms | Worst, ms | Runs over 200 ms |
|---|---|---|---|
| Before | 151 | 210 | 3 |
| The successor leads at once | 139 | 195 | 0 |
| And does not wait for its followers' first answers | 124 | 203 | 1 |
| **And is told the newest commit index** | 104 | 167 | 0 |

Our wrong guess was that the first change would be enough. The `raft` crate sends a follower one append and then
waits, and our own copy of the commit index lagged just when turns overlapped.

## Twenty minutes on real machines

Two cells of ten two-core VMs ran side by side at 0db387d, each with its full share of `league.toml` over UDP: 3,000 matches
and 14,806 players, with the bots on the same VMs. No fault was injected. The VMs were 70 to 85% busy.

| Failure timeout | Smooth player-minutes | Command p99, ms | Hosts suspected | Unplanned elections | µs a match-turn |
|---|---|---|---|---|---|
| 100 ms | 99.98% | 121 | 3 | 0 | 141.7 |
| 400 ms | 97.06% | 124 | 2 | 0 | 142.0 |

So the short timeout costs nothing that we can see, and it is the default. It does not explain the difference in smoothness:
the second cell's disks were slower, with a sync p99 of 16 ms against 6. Both runs broke P10 (keeps the rate) in their sampled
matches. With the short timeout that happened once, while old matches were being loaded before the measured time. With the
long one it happened six times, both before and during it.

On a quiet 32-core machine at fdfd34b, one run each of `steady.toml` over UDP and `evening.toml` held every bound, with no unplanned
election. One of `leader-dies.toml` held every promise, but its gap of 275 ms at p99 missed its bound of 250.

## Left undone

- A leader that is heard but hears nobody still sends heartbeats. Its groups fail over by their own timers, once it has stepped down.
- A candidate could ask for votes while its own vote is being synced. That would save one sync of four in a failover, but it
  weakens a rule that the simulator checks, for about 2 ms on a good disk.
- The timeout does not adapt to a host that often stalls. A longer one would also slow the failover when that host really dies.
