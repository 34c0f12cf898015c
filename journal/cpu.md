# Trying to cost no more than 1.3 bare relays

*Partly overtaken. The data path has since been rebuilt: see [fan-out.md](fan-out.md) and [replica-cost.md](replica-cost.md). [docs/performance.md](../docs/performance.md) has the present figures.*

**The problem.** At 1,250 matches a match-turn cost about 1.6 times what a bare TCP relay's does. **It still does.**

## Where the time goes

A profile over TCP with groups of 250, on a busy machine: edge threads 73%, replica threads 18%, log threads 7%.
The kernel is 77% of the whole, and `send` alone 58%; over `udp`, `sendmmsg` is 43%. Those are the five packets that
the relay sends too. No function of ours is over 2%. So the edge costs a little more than the whole relay, and
replication would have to be nearly free. Our guess was that it is mostly wake-ups, and that fewer would do.

## Fewer wake-ups

| Change | Commit |
|---|---|
| A log file that must grow is padded with zeros, so that most syncs change no metadata | `5973864` |
| An edge that has heard nothing waits on its trunks until inputs are next due, and not for its 4 ms tick | `03162c0` |
| Inputs do not wake the replica thread, which reads them before each close; the log's channel does not spin | `4c412e2` |

The price of the last is that an edge's first question after a quiet spell may lie unread for up to 20 ms.

Two clusters ran at once on the same eight cores of a busy machine, so that both met the same noise. One run, 1,250
matches, groups of 100. Each thread has its µs a match-turn and how often it was scheduled in a second:

| | Whole server, µs | Edge | Replica | Log |
|---|---|---|---|---|
| before | 73.2 | 49.1, 809 | 17.0, 1,523 | 7.2, 2,128 |
| after | 69.1 | 47.2, 626 | 15.7, 1,296 | 5.8, 1,732 |

At 600 matches it was 83.3 against 78.9, and over `udp` with groups of 250, 66.9 against 66.7. On the strength of
that 5% we kept them. Then we ran them one after another on a quiet machine, three rounds of 15 s:

| | µs a match-turn | Command p50, ms | p99, ms |
|---|---|---|---|
| the relay | 43.0, 43.8, 40.8 | | |
| before | 70.2, 68.8, 72.1 | 63.0, 63.0, 63.0 | 113.6, 113.6, 113.6 |
| after | 74.1, 68.9, 70.0 | 62.0, 62.0, 61.2 | 112.8, 113.2, 112.0 |
| after, with thin LTO and one codegen unit | 70.7, 64.6, 70.3 | 61.6, 61.0, 62.8 | 112.4, 112.0, 114.8 |

**There the saving cannot be seen.** What is left is about a millisecond of delay, in every round. Runs differ by
more than the 5% that we were looking for, so this neither shows it nor rules it out, and we claim no gain. The changes
stay because the fault runs were made with them; the third is the first to remove if its complexity gets in the way.
LTO is also within the noise, and was left out.

## Larger groups

This is the one thing that clearly works: 250 rooms in a group cost 64.2 µs over TCP against 70.0, and 56.5 over `udp`
against 69.9 (medians of three). But a group's players are all due their turn at once, and 1,250 packets take an edge
thread about 10 ms. At the 3,000 matches of `steady.toml` that breaks the bound of 130 ms:

| Rooms in a group | Command p99, ms: quiet machine | Busy machine, two runs |
|---|---|---|
| 100 | 116.8 | 163.2, 119.2 |
| 170 | | 127.2, 122.8 |
| 250 | 132.4 | 160.0, 138.0 |

**The default stays 100.** A host with edge threads to spare can use `--rooms-per-group 250`.

## A second look, side by side

Runs one after another differ by more than most gains, so here the builds ran *at once* on one machine and met the same
noise. Three hosts with three edge threads each, 2,000 matches of 6.6 players, 40 s. Each row is one run.

| Change | Servers' µs a match-turn, before and after | Kept |
|---|---|---|
| A match's players are passed to one edge thread, so a turn crosses one trunk and not three | 108.0, 104.2 | yes |
| mimalloc without huge pages; 381 MB became 462 | 100.8, 98.8 | yes |
| jemalloc | 104.2, 102.7 | no |
| All that was kept, against 4ff50ab | 103.6, 98.8 | |
| Reno for BBR; CUBIC for BBR, over TLS | 104.2, 103.5; 112.5, 112.7 | no |
| Thin LTO and one codegen unit, over TLS; the build takes twice as long | 112.5, 111.1 | no |

**`steady.toml` got no cheaper.** Its hosts have one edge thread each, so there is no trunk to save. Old and new in turn, for 15 s:

| Commit | µs a match-turn | Command p99, ms | p99.9, ms | Memory, MB |
|---|---|---|---|---|
| 4ff50ab | 64.7, 61.6, 63.8 | 118, 115, 117 | 126, 121, 127 | 297 to 304 |
| cf0a22e | 63.8, 67.8, 71.1 | 113, 115, 114 | 118, 120, 120 | 342 to 350 |

The median is 6% dearer, though the ranges overlap, and the tail is shorter. Groups that are spread out share fewer wake-ups,
which would explain both, but we did not take it apart.

**The kernel's part is not cache misses, as we had thought.** A program that only sends 60 bytes and reads them costs 16 µs
a packet with 80,000 connections, and still 10 µs with 200 on one core. These machines guard every return and indirect
call against speculation, so the cost goes with the length of the path. io_uring at either end, or both, changed it by 5% or less.

Making clients acknowledge at once, while both sockets are warm, saved the machine 1.9 cores of 27.7 in `burst.toml`. But on
loopback it moves that work into the edge's `send`, from 103 µs a match-turn to 126, and the edges are what a failover fills.

## Not tried

- Letting the leader's own sync ride on a later one. It would make every turn wait for the slower follower.

Sending all of a match's players to one edge, and full LTO, were tried later and kept: see [tls.md](tls.md).
