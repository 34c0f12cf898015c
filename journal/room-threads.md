# Room threads: sharing a host's rooms, and keeping one log

**The problem.** A host has one replica thread, however many cores it has. The aim was to lead three times fd37aaa1's matches before any one thread is full.
[An earlier profile](matches-on-a-core.md#what-limits-one-host) gave 42% of that thread to wake-ups and interrupts, and 19% to the rooms. No thread had been driven full.

## Driving it full

Bots cost more than the server, so 32 cores can play only about 60,000 seats. `scripts/wire --one-leader` therefore gives every match to one host, and the matches have few seats.
fd37aaa1's thread was then 69% busy with 24,000 matches of one seat, 89% with 20,000 duels, which missed a bound, and 80% with 9,000 matches of five, which collapsed.

**Our guess about the 42% was half wrong.** The largest single symbol, at 12 to 22%, was the rig delivering players' packets on whichever core the thread happened to be. Wake-ups were 4 to 13%.
The rest is flat: no function of ours has 6%. `--one-leader` now keeps the host off the cores that receive.

## The options

| Design | Verdict |
|---|---|
| Shards, each with its own log | Not built. Each would need a restart marker and an incarnation, so the rules of recovery would have to be argued again |
| Threads that own the connections | Not built. They would add a queue and a wake-up to every message, and take away only the kernel's part |
| Larger cohorts alone | Built. It divides the wake-ups, but the thread then does nothing else for longer |
| **Larger cohorts, whose rooms and writes several threads share** | **Kept** |

## The design

Closing a group's turns and applying its entries read what the host's replicas share, and change only that group. So a tick now takes all its due groups through each step together, and lends those two steps to a pool.
Each part gathers its own frames, which are queued in order afterwards. **The effects are byte for byte those of one thread,** which a story checks with real threads through a failover. Half of the simulator's hosts run their parts backwards.
Raft, the log and recovery stay on the replica thread, and none of their rules changed. The same pool shares the writes when there are ten or more, since each wakes its reader.

A host has one such thread for each four edge threads, counting the replica thread. So one of up to five cores has no pool, and nothing changes for it. The replica thread works too, and takes back any part that no other has begun.

Three smaller changes took work off the serial part. They were measured only with the rest.

- A sample of a player's line, or a commit, used to hand the whole inbox to the rooms. Most inputs thus reached them on the replica thread, one cache miss at a time. Now they wait for the close.
- The feeds of sixteen frames are looked up together. That lookup had been 8% of the thread.
- The review twice a second skips the rooms in which nobody is away or late.

## What each gained

These are single runs on a quiet machine, of release builds, with the rig's interrupts still on the thread. The edge's cost shows how the machine varied.

| 9,000 matches of five | Replica thread busy | Edge, µs a match-turn | Pool, µs | Command p99, ms |
|---|---|---|---|---|
| fd37aaa1 | 80%, collapsed | 76 | | 2,003 |
| The smaller changes, and cohorts four times as large | 56% | 43 | | 127 |
| With the pool | 47% | 50 | 6.6 | 122 |
| With huge pages too | 36% | 39 | 4.1 | 121 |

The pool is not free. Half of its time is the kernel's, much of that because an idle thread of rayon's yields many times before it sleeps.

## The result: 1.9 times by extrapolation, and no more matches shown

`scripts/compare --rows host/raw` then ran the production build of 73b6b41e in turn with fd37aaa1. The last row is one more pair of runs. Other tenants took 2.5% of the machine's time.

| Round | fd37aaa1: duels, replica thread busy, p99 in ms | New |
|---|---|---|
| 1 | 18,000, 74%, 112 | 18,000, **39%**, 112 |
| 2 | 19,440, 73%, 111 | 30,000: collapsed |
| 3 | 20,995, 84%, 119 | 27,777: collapsed |
| Matches of five | 9,000, 67%, 111, broke P10 | 9,000, **35%**, 118 |

The three replica threads took 3.3 µs a duel's turn and the pools 2.4, against 5.8. So the work is no dearer in all, and the leader's thread has half of it.

**The new build's thread was never driven full.** In both larger runs the first host had lost every group, the servers' cores were 93 and 98% busy, and in one the bots were 3.5 s late. We do not know which came first.
The likely story is the one below: the idle hosts shun the busy one, and every turn then crosses between hosts. fd37aaa1 has no shunning, and was not run at those loads. Nothing between 18,000 and 27,777 was tried.

Three times would need the rest of the serial part to go too. With five seats, decoding and routing the edges' frames is about 15% of the thread, samples and timelines 7%, copying 5%, and its own share of the rooms a tenth.

## What failed

**Cohorts of 10,000 seats, with one seat a match.** Such a cohort took over 4 ms to close, so the next one slipped, and matches lost 0.7% of their turns on a thread that was a third busy. The other two hosts, which were idle,
also shunned the leader for its late beats and took its groups, which we noticed only from the bytes between hosts. A cohort now has 2,000 rooms at most, and `--one-leader` fails a run in which the first host has lost any match.

**Huge pages stay off.** With `MIMALLOC_ALLOW_THP=2`, a full core took 6% less time over sockets and through XDP, in one pair of runs each, for 12 to 18% more memory. But on a machine whose memory is fragmented,
a fault may wait for the kernel to compact it, and a fresh virtual machine cannot show that.
