# The replica thread's long steps: a takeover, a return and a compaction

**The problem.** In `burst-udp`, commits took up to 87 ms while the survivors took over the dead host's 3,000 rooms, though a sync took 1.
The host's return cost bystanders 137 to 186 ms in every run. A commit has about 10 ms.

Nothing leaves a host until a pass of its replica thread is over, and a commit needs two passes of its leader and two of a follower.
After the fault, most groups have only two replicas left, so a long pass on either survivor delays them. We therefore logged every pass
with its processor time, and sampled the thread's stacks 5,000 times a second.

## How it was measured

The whole burst did not fit this machine, so the runs are smaller:

- **A fifth:** `--scale 0.2`, with the fault at 10 s for 14 s. One run of each build, beside other work with a load of 50.
- **Duels:** all 12,000 matches with two seats each, and all the spectators, with the fault at 10 s for 11 s. One run of each build, on a quiet machine.

Both builds had no link-time optimisation. **Each figure is one run,** and the second run of duels had a machine that was about a fifth slower,
even in the kernel's unchanged code. A pair of runs with one seat a match, at a load of 85, had commits of 80 to 96 ms at the median in calm play
with either build, and showed nothing. Nor did one run of the old build at a quarter of the size, which held 85 unplanned elections.

**This virtual machine stalls by itself.** Every 1.7 to 2.2 s, for about 100 ms, an unrelated loop over 16 MB ran 6 to 15 times slower, with almost
no stolen time. That alone makes commits of 50 to 100 ms. We blamed the balloon's reporting of free pages, but its passes come at other times.
The table leaves out the moments in which that loop was slow. The old build's first 0.4 s had some, and the new one's had none.

| Duels, ms | Before | After |
|---|---|---|
| Calm: commit p50, p99; passes over 4 ms | 4.5, 11.4; 427 | 5.6, 10.9; 265 |
| First 0.4 s: commit p99; the three longest passes | 41; 21, 17, 17 | 31; 9, 8, 8 |
| From then to 2 s: commit p99; passes over 4 ms | 22; 113 | 21; 46 |
| 5 s from the return: commit p99, longest; survivors' passes over 4 ms | 18, 44; 135 | 7.5, 13; 13 |
| The same: survivors' longest sync; longest gap | 38; 229 | 3; 114 |
| Hit players' gap: p99, longest | 265, 270 | 275, 286 |
| From the first group's takeover to the last | 68 | 58 |
| Join p99 | 2,291 | 2,042 |

## Each change

| Change | What it was | Its own gain |
|---|---|---|
| **One full group is taken over in each tick** | Making a room's sequencer takes 17 to 29 µs, and its first close is cold. Groups that won together did all that in one pass | In a story, 4 and 5 groups in a tick became one. The work is the same: 55 and 52 ms for 3,000 duels |
| **Followers apply entries one at a time, in ticks with nothing to send** | They did it in the tick that took an append, ahead of its write. One late heartbeat made all of a host's followers catch up at once | In a story, 88 KB in a tick became under 48. Not timed alone |
| **The segment's writer sorts a compaction's turns** | It was the longest step: 8 or 9 ms at a fifth, and up to 20, for each replica every 30 s. Two fifths of that only looked for the last links | `State::compact` took 846 ms of 20 s of duels, and now 174 |
| **A leader keeps its matches' names** | Spectators look their matches up, and each batch of listings walked every room | Listings took 1,880 ms of 9 s while 2,000 joined, and now 371. In the 3 s after the fault, 331 and 107 |
| **The reading thread indexes a block** | To send the last turns of a recorded block, the replica thread walked past 40,000 others | Filling pages took 101 ms of the 3 s after the fault at a fifth, and now 28. With duels, 117 and 90 |
| **Standbys' copies wait in the inbox,** and reports of stalls do not empty it | Each loaded its room, and handed over the inbox a few actions at a time | **None shown:** 514 and 506 ms in the 1.8 s after the takeover, the second on the slower machine |
| **A long frame of the log is synced in pieces of 4 MiB** | A starting host writes all its logs again, in one frame | See below |
| **A bulk connection gets 128 KiB in a pass** | A whole log of 2 MB was encrypted and sent in one, which took 2 to 7 ms | Timed only with the rest, in the rows on the return |

## What a returning host takes

**The disk, if that is shared.** Its first frame had 62 MB with duels, and the survivors' syncs waited up to 38 ms behind it. A small program wrote 150 MiB
beside a loop of short syncs, three times in each way, on a busy machine:

| Synced | Took, ms | The neighbour's longest sync, ms |
|---|---|---|
| Once | 593, 555, 550 | 64, 70, 86 |
| Every 4 MiB | 749, 788, 785 | 18, 17, 8 |
| Every 1 MiB | 358, 1,081, 1,201 | 6, 12, 16 |

So a start's first write takes about two fifths longer. We chose 4 MiB, because a disk that takes 500 ms for any sync must still keep up with a busy host.
Hosts with disks of their own never had this delay.

**The survivors' replica threads,** which encode and send about ninety logs and their segments in a second or two. Encoding one is still a step of over a millisecond.
Pacing the copies was not built: it would spread the same steps over a longer time, in which the groups have two replicas.

**Cores, in this rig alone.** Its own replica thread still has passes of 100 ms, and its log thread writes for 250. The longest passes at a quarter of the size were in its mailbox, and we take those for
overviews, which replay up to eight logs. No turn waits for either thread then, so on a machine of its own they cost nobody anything. That was not run.

## What is left

- **A takeover is 3,000 sequencers, and up to two fresh pages for each.** At full size on another machine, page faults took 0.3 cores of the replica threads for 0.3 s.
  That wants memory which is kept or huge, or sequencers made ahead, which would triple a follower's work.
- **In calm play the long passes are now closes.** Two fifths of the time in passes of over 6 ms was `close_rooms`, for cohorts of about seven groups of duels. Smaller cohorts would cost more syncs.
- A compaction still encodes its checkpoint on the replica thread, which takes about as long as the rest of it.
- A new leader sorts its tail once on that thread, a second after the takeover, for the list of its live copy. By the code that is a few milliseconds for one group in each 100 ms.
