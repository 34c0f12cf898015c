# The league on one-core machines

*Partly overtaken. The league now runs on two cores a machine: see [thousand-machines.md](thousand-machines.md).*

**Problem.** Each machine's share is 300 matches led, 600 followed and 1,700 bots, all on one core, with CPU at
75% or less as measured from outside. The runs are in [one-core-runs.md](one-core-runs.md); this is how we tuned.

All on ten VMs, one run each, with commits in between. "Outside" is the median over the machines, and "inside" the
range of busy time that they saw themselves. Processors differ by up to a factor of two, so read these loosely.

| Bots' transport | Edge tick, bots' tick, trunk batch, ms | Rooms a group | Bots may flee | Outside | Inside | Packets out a second |
|---|---|---|---|---|---|---|
| TCP | 4, 2, 7 | 100 | yes | 91% | 60 to 100% | 3,100 |
| udp | 4, 4, 12 | 100 | yes | 100% | 49 to 100% | 2,500 |
| TCP | 6, 6, 28 | 400 | yes | 82% | 45 to 100% | 1,900 to 3,800 |
| **TCP** | **4, 4, 11** | **200** | **no** | **69%** | **50 to 80%** | **1,700** |
| udp | 4, 4, 11 | 160 | no | 83% | 46 to 100% | 1,700 |

- **Wrong guess: trunk packets.** Batching inputs four times longer should have halved the packets, and did little but
  add 40 ms of delay. Counting them by connection showed why: 127 bots from *other* machines were on one edge, and
  made half of its traffic. When a machine stalled, its bots took their edge for dead and fled across the network,
  which made that machine busier for good. A bot that shares its edge's machine shares its fate, so it now stays.
- **Wrong guess: datagrams.** They were cheaper on an 8-core VM, and here they were not. On loopback the saving in
  the kernel goes on encryption at both ends, and joining was far slower.
- **Not built: sending inputs just before their turn closes.** By arithmetic it saves no more packets than a 14 ms
  batch, and an edge that is a little late would make a whole batch wait a period.
- **Not whole-machine stalls.** A real-time thread that woke every 25 ms never overslept by 60 ms, in a run whose
  slowest machine had gaps of 450 ms. Those machines were simply full.

Where a typical machine's core went in the best of these: bots 19%, the edge 14%, the VM's network tunnel 11%, the
replica thread 4% and the log 1%. Replication is the small part. The rest is 17,000 turns a second crossing
loopback, paid for at both ends.

## Why 100 machines are worse than 10

The same load that kept ten machines 58% busy inside kept a hundred 85% busy. Our servers' part rose from 0.21 to
0.24 cores and the bots' stayed at 0.19, so most of the difference is outside our processes: the tunnel, and time
that the VM waited for its real core. The longer run also had all its spectators, and groups of 160. A node's own
connections do not grow with the cluster ([cells.md](cells.md)). We did not take this apart further.

Half the load still cost 77% from outside, since the packets between ten machines hardly depend on it. Cells of
five have under half as many, and that is what the runs at 35% used.

We went back with cells of five and the cheaper code. At half load a machine among 100 was 59% busy, and at 35% one among 50 was
25% busy, which is far less than in proportion. The hundred's worst machines waited a fifth of the time for their real cores.
So the likeliest cause is that a larger cluster gets more crowded real machines, which we cannot see from inside.

## What is left

- **A second path for a turn.** Paths between these VMs stall for up to a second while both ends run on
  ([one-core-runs.md](one-core-runs.md)). Quicker resending cannot help with that ([failover.md](failover.md)). An edge that misses
  a turn now asks a follower for it ([second-path.md](second-path.md)), but that has been run on only 20 of these VMs.
- **Load by speed.** Every machine gets the same share, though one may be 2.4 times as fast as another. Most of that share is
  the bots and their edge, which this experiment fixes to their machine, so moving leaders would not be enough.

## What only many machines showed

- **Clocks differ in rate,** and a leader with a fast one broke P9: see [failover.md](failover.md).
- **Wall clocks were up to 185 ms apart,** though each shard's record said 50. `check-history` then finds turns that
  came too early by comparing two machines. Those records are wrong about their clocks, and are reported as they are.
  The clocks were set before the last run.
- **A full machine can starve its own bots for minutes.** Three of 95 had gaps over 150 s at full load. Bots that had
  lost their edge got 1 ms in each pass of their thread, however long the pass. That is probably the cause and has
  since been changed ([burst.md](burst.md)), but full load was not run again.
