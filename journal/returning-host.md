# A returning host catches up without delaying anybody

**The problem.** On 100 machines, a host that came back after a fault never recovered. Its players stalled for up to 89 s, and
one spectator waited 116 s to join. An independent review traced that to the UDP bulk queue and to the edge's scheduler. It
also found that nothing paced a return, and that several waits at an edge had no end.

## The scheduler starved late joiners

Of the overdue classes, the tightest always won, so snapshots never ran at an edge whose turns stayed overdue. In the
simulator a spectator at such an edge was still at turn 0 after 42 s. The overdue classes now take turns in the second half
of every fourth slice. That bounds what a crowd of joiners can take from overdue turns at an eighth of the thread.

We did not build a share at the end of every slice. A task cannot be interrupted, so with long tasks that end never comes.

## One deadline for every wait

A client could wait for ever for a seat, a lookup, a page, a snapshot's bytes or room in the cache, while `Alive` kept it from
trying another edge. None of these has its own timer. The sweep asks only whether the client's cursor has moved in 4.5 s, if it
is owed anything and its socket has room. The cursor includes how much of a snapshot has reached the edge, because a large one
may take longer than that on a long path.

Over UDP a stream that the edge's own pacer holds back looks like a slow reader, and has that reader's 30 s.

## One budget for each peer

Each group could have 4 MB of old entries in flight on the live connection, and each reopened feed got up to 64 KiB at once.

| Option | Verdict |
|---|---|
| Old entries on the bulk connection | Not built. It spares the live connection but not the returning host's processor, and appends would overtake each other |
| A queue of delayed appends | Not built. Raft repeats a probe at every heartbeat, so the queue would fill with copies |
| Holding back the follower's answers | Not built. A late answer could outlive the leader's forgetting of a restarted follower, which touches safety |
| **Raft's own window, set from a shared budget** | Chosen. It changes only when entries are sent |

One group at a time has three appends in flight, at 2 MiB a second for each peer. A follower that a majority needs is exempt.
A feed that has missed more than about 4 s opens at the newest turn, and its clients fetch pages.

Copies of whole logs and segments stay outside the budget. They use the bulk connection, have limits of their own, and are what
a group waits for after a power cut.

These runs cut one of five hosts off for 20 s, under 2,700 matches over UDP. The returning host shares one core with its 2,860
bots, and is 65 to 73% busy beforehand. **Other work loaded the machine heavily**, so single gaps are uncertain.

| Build | Longest gap of the other machines' players, ms | The returned machine |
|---|---|---|
| Before all of this, survivors on 1 or 2 cores | 262 | Never recovered: 69,000 reconnects, and no spectator got in |
| Bulk queue and scheduler mended | 863, and 2,933 gaps over 250 | Well after 5 s. Its spectators waited up to 5.8 s |
| With the budget, and feeds opened at the head | 221 | Well after 2 s. Its spectators waited up to 2.8 s |
| The same, by `scripts/host-return` | 182 | Every promise held |
| Without those two, by `scripts/host-return` | 638, with the bots up to 175 late | P10 (keeps the rate) broke |
| With them, and with pushed turns and the pacer | 208 | Recovered. P10 and P12 broke once, 8 s into its absence, at up to 391 ms; the cause is unknown |
| The same build again, on a less busy machine | 202 | Every promise held |

`burst-udp.toml` at 0.08 of its size, on seven shared cores, showed no gain. The longest gap after the return was 159 ms without
the budget, and 224 and 505 with it. The bots were up to 97, 252 and 682 ms late, and the gaps of the last run began before the
host had connected to anybody. At 0.2 of its size the bots ran 11 s late, so that run measured nothing. The rate of 2 MiB a second
is our first guess, and no other was tried.

## Clients return only to an edge that keeps up

A client goes home 5 to 20 s after its home accepts a standby, so an edge needs no new message to say no: it refuses standbys.

- It counts as behind only after 2 s of trouble, or every failover would set it off at the survivors.
- It closes only idle standbys of the last 30 s. Closing all would make thousands of clients dial a cell that is already short.
- We first counted a sweep as late if any turn in it was overdue. Reading the code showed that a large, healthy edge would
  always be late, since each match's first turn after a start or a pause is overdue. It now takes a tenth of the turns.

That was wrong: at full size these refusals made [a storm of their own](pushed-turns.md#at-full-size-one-of-our-own-remedies-was-a-storm).

An edge cannot tell a restart from a first start, so a new process accepts standbys at once. It has 5 s to show that it is behind.

**A fault of the instrument.** A host that the fault switch had cut off spun on connections that it was not allowed to read, and
took 59% of its core, where it now takes 1%. The first three rows above include that, until the return.
