# How many rooms share a group, and how long the log waits before a sync

**Problem.** Every entry costs messages, wake-ups and a share of three syncs, whatever it holds. Two
settings spread that cost: `--rooms-per-group` puts more turns in an entry, and `--sync-batch-us`
puts more entries in a sync. Both can add delay.

**Method.** `steady.toml` at 1,250 matches for 10 s, over TCP, with the three hosts and the bots on
one otherwise idle 32-core virtual machine, at commit 16d9b54. Each cell is the median of three runs,
with the range for CPU. No run had a violation or an unplanned election. The runs end before the
first trim, so the log was still appending and not yet recycling. To repeat it:

    scripts/sweep-batching 1:0 10:0 25:0 100:0 500:0 100:1000 100:4000 100:10000 25:4000 1:4000

## A group for each room against shared groups

| Rooms in a group | CPU, µs a match-turn | Command p50, ms | p99, ms | Memory of all hosts, MB |
|---|---|---|---|---|
| 1 | 277 (272 to 278) | 61.6 | 112.0 | 220 |
| 10 | 141 (136 to 142) | 61.4 | 112.0 | 140 |
| 25 | 96 (92 to 103) | 61.6 | 112.0 | 128 |
| **100** | **69 (63 to 78)** | **63.2** | **114.0** | **130** |
| 500 | 59 (55 to 61) | 70.8 | 124.8 | 123 |

A group for each room works, and costs four times as much. Ten rooms in a group still cost twice as
much as a hundred, far more than Raft's own work explains. The likely cause, which was not profiled,
is that each entry wakes the replica and log threads of three hosts and costs each a sync.

At 500 a host has one group of about 417 rooms. That saves another 15%, but its 2,000 players are all
due their turn at the same instant, and the p99 comes within 5 ms of the 130 ms bound. A dead host's
load would also land on a single successor. **The default is 100.** We later tried 170 and 250, and
kept it ([cpu.md](cpu.md)).

## Waiting before a sync

The setting is the least time from the start of one sync to the start of the next, so an entry that
finds the log idle never waits. At 0, a sync takes whatever arrived during the one before.

| Rooms in a group | Wait, ms | CPU, µs a match-turn | Command p50, ms | p99, ms |
|---|---|---|---|---|
| **100** | **0** | **69 (63 to 78)** | **63.2** | **114.0** |
| 100 | 1 | 71 (69 to 71) | 63.4 | 114.4 |
| 100 | 4 | 76 (68 to 78) | 64.2 | 115.2 |
| 100 | 10 | 71 (69 to 72) | 67.0 | 118.8 |
| 25 | 0 | 96 (92 to 103) | 61.6 | 112.0 |
| 25 | 4 | 89 (85 to 90) | 63.2 | 114.0 |
| 1 | 0 | 277 (272 to 278) | 61.6 | 112.0 |
| 1 | 4 | 210 (194 to 219) | 63.2 | 113.6 |

With groups of 100 waiting buys nothing that can be told from noise. A host then logs only about 150
entries a second, so there is seldom a second one to share a sync with: the groups have already done
the batching. So the default was 0.

Waiting pays where entries are many. At about 500 a second, 4 ms saves 7%, and at 12,500 it saves
24%, for 2 ms of delay. A host that holds 5,000 replicas or more is in that range even with groups of
100. With the 9,000 of `burst.toml`, 2 ms took the four log threads from 0.56 cores to 0.41, and their
wake-ups from 11,200 a second to 8,500, in one run each. **The default is now 2 ms.**
