# The simulator, and what its seeds found

`crates/testing/sim` runs the real host, edge, SDK and game in one thread, on simulated connections, disks and
clocks. A seed picks 3 to 16 hosts, 2 or 3 edges, 1 to 3 matches at 1 to 60 turns a second (ten more in one
seed of 50), their cheats, and a mix of faults. After 11 to 27 simulated seconds everything is mended, but
for [a fault that lasts](#faults-that-never-heal). Then turns must flow and the cell must be whole within 30 s, and every match must end and reach the archive.

    cargo run --profile sim -p ironfield-sim -- --first 0 --count 100000 --all
    cargo run --profile sim -p ironfield-sim -- --first 0 --count 100000
    cargo run --profile sim -p ironfield-sim -- --first 0 --count 100000 --stalls
    cargo run --profile sim -p ironfield-sim -- --first 0 --count 100000 --damage
    cargo run --profile sim -p ironfield-sim -- --first 0 --count 100000 --hangs
    cargo run --profile sim -p ironfield-sim -- --first 46898 --count 1 --verbose

`cargo test` runs seeds 0 to 299, and fails if they stop reaching any of a list of named situations.

## Choices

- **The checks see only the outside.** Hooks in the cores would have been easier, but would share their
  mistakes. (Raft's invariants are now [the exception](tests-that-can-fail.md#invariants-and-not-only-outcomes).) For P1 and P9 the oracle searches every host's log batches for the bytes of a turn that a
  client got: that says when it closed and which disks had synced it, whatever the log's format.
- **P16 and P17 have no allowance for faults.** `check-history` must guess from clocks when a report
  arrived. Here it counts as heard once a later input of the same session is in a turn. That is stricter,
  and it found bug 17.
- **Timers are shrunk, not time stretched.** Sealing every 0.7 s and replacing after 2 s let a short run
  do what takes minutes in production. A seed costs 45 ms of CPU on a quiet core.
- **A quarter of the seeds are calm:** one fault at a time, and held to P8, P10, P13 and the 300 ms of a
  drain. The rest overlap faults freely, some timed to the moment of an election or a segment write.
- **One limit on faults:** a disk is wiped, rolled back, corrupted or destroyed only while no other is
  still being made good.

Not simulated: sockets, TLS, HTTP, etcd and the store's files, which have tests of their own. The disk is
the store's contract (a batch or a segment is intact or known to be missing), so a store that skipped its
fsync would not show here, but in [its own tests](tests-that-can-fail.md#real-syncs). Monotonic clocks lose up to 0.1% but never gain, since no host could keep P9
against a fast one.

## The runs

Each ran on 16 cores that other builds were using too. Bugs were fixed between runs.

| Commit | Seeds | Failed | Time | Bugs |
|---|---|---|---|---|
| `b5c2643` | 4,000 | 83 | 7 s | 1 to 6, and the simulator asking two hosts to found a group |
| `721b993` | 8,000 | 15 | 54 s | 7 to 11 |
| before `0789f41` | 6,000 | 8 | 22 s | 12, 13 |
| `f60043e` | 100,000 | 11 | 709 s | 14 to 16 and 19; five were one false alarm |
| `199baa2` | 100,000 | 2 | 459 s | 17, 18 |
| `5ba0479` | 100,000 | 6 | 444 s | 20, 21, and one late flag (below) |
| `665bca2` | 100,000 | 1 | 405 s | 22 |
| `5fcff30` | 100,000 | 0 | 376 s | |

The first long run used seeds 100,000 to 199,999 and the others 0 to 99,999, so the last is a run of seeds
whose failures had been fixed: fresh ones may well find a few more in 100,000. It covered 25 simulated days,
77 million turns, 518,000 elections, 67,000 power cuts of all, 206,000 runs of P19's experiment, 31,000
replaced replicas, 335,000 snapshots served and 129,000 divergences. In its calm seeds a steady player's
turn was late by at most 1,293 ms in a failover, 195 ms in a drain and 186 ms otherwise.

One limit remains. Seed 62,387 missed P17 at 60 turns a second, for a lie about a turn over 600 turns old,
in a storm that had damaged segments. It passes since the fix for 20, but was not traced further, and a
flag that needs a segment repaired first can still be late.

## The bugs

No seed made the unplanted code fork a match or acknowledge an input that it then lost. Two bugs (4 and
18) lost saved turns for good, and four (3, 9, 13 and 22) gave the API a wrong answer.

| | Where | What happened |
|---|---|---|
| 1 | replica | The directory of idempotency keys was announced before a majority had it. Its founder was wiped, and no match with a key could be created again. |
| 2 | replica | After a handover, a slow match waited a period from the group's last command, not from its own last turn: 843 ms late at 1 Hz. |
| 3 | replica | A host that heard nobody took them all for given up, and said "no such match" of a live one. |
| 4 | replica | A recovering replica copied a log whose segment was damaged, and threw away the entries from which it could have cut that segment again. |
| 5 | replica | A log lent just after a restart was lost with the bulk lane, which left the group on two replicas for 5 s. |
| 6 | room | Old reports were read at most every 2 s, longer than a flag has at 30 Hz. |
| 7 | replica | A replacement passed through two voters. Losing one there stopped the group for good, though the host given up had returned. |
| 8 | replica | A host elected with its own removal in its log went on leading, and panicked. |
| 9 | replica | A wiped founder founded a second directory, and a key was tied to two matches. |
| 10 | replica | Followers never deleted segments if seals fell in step with the 5 s that turns stay warm. |
| 11 | SDK | A spectator never returned to an edge that had said `Move` and then lost power. |
| 12 | room | A seat's `Leave` was saved before its last inputs, so a failover kept the one and lost the others. |
| 13 | replica | A directory whose founding a partition had cut short was finished later, and displaced the one in use. |
| 14 | replica | A follower that needed compacted entries was told so once. If it missed that, it stayed out for as long as the group was busy, since a busy group sends no heartbeats. |
| 15 | replica | A leader never handed over if saving took longer than a period: it waited for a gap between turns. |
| 16 | replica | Damaged segments were found one repair at a time, and an old lie was flagged late at 60 Hz. |
| 17 | SDK, edge | A turn that had been stalled for seconds made an unsaved report look saved, so it was not sent again. |
| 18 | replica | Bug 4 again, by another road: the group went on without the one replica that could cut the segment, until its entries no longer fitted. Recovery now waits for every peer that may have a missing segment. |
| 19 | replica | A thawed, deposed leader told a restarted player to use input numbers that were taken. |
| 20 | replica | Bug 5 again, for a segment: the replica waited 5 s for one that was lost, and a failover meanwhile took 2.3 s. |
| 21 | replica | Made by the fix for 18. Two replicas waited for a segment that the third would have cut, had there been a leader to tell it of the commit. They now tell it themselves. |
| 22 | replica | Two half-founded directories were finished within 100 ms of each other, and both took a key. No key is now taken while a lower directory is in sight. |

Seeds drift as the code changes, so each is a script in `crates/testing/sim/tests/regressions.rs`, but for 12,
which is among the room's tests, and 22, which has none. Each of those scripts was seen to fail with its fix taken out.

## What was wrong with the simulator

- **It ended the matches before it asked for a whole cell.** Idle groups send heartbeats, so bug 14 healed
  itself unseen; it surfaced once in 100,000 seeds, through a drain. With the check moved earlier it fails
  5 seeds in 3,000.
- **Packets held by a cut link outlived their sender's power.** They could bring the stale replica of
  P19's experiment up to date. Planted bugs 3 and 4 were caught by 2 and 15 seeds before that was mended, and by 6 and 25 after.
- **False alarms.** It reported an old connection's timeout as its host's death, which the real driver does
  not. It called an input lost too soon when the SDK's trace was waiting for a snapshot to load; losses are
  now checked at the end, against the time when the last turn closed. It counted damaged files of groups
  that a host no longer held, which are swept only after ten minutes.

## Planted bugs

`crates/testing/sim/planted/run` plants each bug of [a list](tests-that-can-fail.md#the-planted-bugs) in a copy of the source.
At `5ba0479`:

| Planted | Seeds that fail, of 300 | Caught by | The first of them |
|---|---|---|---|
| Delivering before the majority | 259 | P1 (252), a panic or a protocol error (6), P3 (1) | turn 4 was seen before two disks had it |
| Skipping fsync: a batch counts as saved once written | 148 | P1 | turn 94 was seen before two disks had it |
| Voting after a wipe | 5 | P2 | turn 318 is from another chain |
| Voting after a rollback | 24 | P2 (23), P3 (1) | turn 744 changed |
| Forgetting an input's number at failover | 73 | P4 (53), P7 (18), P5 (2) | turn 748 repeats seat 2's input 724 |
| Repaying lost time | 56 | P9 | turn 657 closed 6.9 ms early |
| Serving an unchecked snapshot | 10 | P15 | 0 seats vouched for the snapshot of turn 350 |

The two bugs of voting need the most luck, so P19's experiment is also a script, which fails with either.

## An independent review

Five checks had been changed by their author after they failed. Someone else read each change.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| A lost input is judged at the end | Yes: it went by a trace that can lag the notice. | **Had a hole, now closed.** An input that the log skipped in mid-match was forgiven if its sender heard of that only after the last turn. A loss now also fails if the log holds that number or a later one. |
| Damaged files of groups no longer held are ignored | Yes: they are no replica's copy. | As strict. They count again if the host takes the group back. No run lasts until they are swept, so that is not checked here. |
| `Full` is retried | Yes: a full disk must refuse. | **Too lax, now stricter.** Any `Full` passed. It now fails unless a disk has filled in that run. With a limit of two rooms planted, 18 of 60 seeds fail. |
| A machine is destroyed only given a spare, and once | Partly: a new match needs three hosts, and clients an edge. | **Too lax, now restored.** No cell of three lost a host for good, and a lost gateway spared every disk after it. Now only the last edge is spared, and a host of three while matches are still to be made. As from the start, no disk is harmed after a *host* is destroyed. |
| Only the newest link reports `PeerClosed` | Yes: the real driver already did so (`897baf5`). | As strict. It changes what the core is told, and no check. |

`0b84f17` also moved the second fault of bug 20's script. Both versions now run, and pass.

Seeds 500,000 to 505,999 had never been run. All passed, both before these changes (847 machines destroyed)
and after (1,242), so the server needed no fix. The late flag above is now a stated limit of P17.

## Faults that never heal

An independent review found bugs that no seed could. Every fault but a destroyed machine healed within
27 s, a disk was either normal or very slow, no run lasted ten minutes, and the simulator gave dead hosts
up by itself. What changed:

- **Slowness of every degree.** Syncs and round trips take 8 ms to 2 s, with each doubling as likely as the
  next, because any timeout may hide a band of delays that it gets wrong. A host can also be undiallable.
- **One storm in five has a fault that lasts:** a slow disk or link, or a host that is undiallable, frozen,
  cut off, mute, deaf or full, or one cut link. Nothing is asked of the sick host, but one that cannot work must be replaced.
- **No operator gives a host up.** The cell has `replace_after` longer to become whole when it must
  replace one, and turns still have their 30 s. [safe-restart.md](safe-restart.md) says when a loss is accepted.
- **The third host is no longer spared** while matches are still to be made.
- **More liveness checks**, in `progress.rs`. Beside a sick host, ten seconds must come with no election in
  any group. The number of groups must follow the number of matches: the most spare groups seen in 5,000 seeds was 6, and the limit is 12 or more.
- **One seed in 40 skips 70 minutes** under its live matches. The servers' clocks leap a minute twice a
  second, since a group counts at most a minute between seals. P9 is then judged by those clocks, and orphaned segments must be gone.

What the new seeds found:

| | What happened | Cure |
|---|---|---|
| A leader 590 ms from the others | Edges took it for dead and no input landed, but it never stepped aside. It also founded a group every 2.5 s for ever. | A host counts as ailing if its every round trip is over 400 ms and another host's is under half of that. |
| A replaced replica stayed for ever | It asked only the voters that it knew, and the leader had been a learner when it left. | It also asks the last leader heard of. |
| A drain made a turn 237 ms late | A moving player's old connection was closed before the new one was welcomed, and the welcome waited for the next turn. | Both wait for the same entry, which is proposed at once. |
| A host that had been cut off said that a match had no replay | It had given its damaged segments up for lost while alone, and led before it next asked. | A segment stops counting as lost as soon as a possible holder is heard. |
| A founder killed before its first sync, beside a dead host | An empty group waited for the dead host. | See [safe-restart.md](safe-restart.md). |

Other failures were the new scenarios' own, and were excused as follows. Most of those excuses are
[gone now](recorded-membership.md#what-the-simulator-does-now).

- **Only one host is lastingly out**, or slower than 200 ms. With a second, every majority is slow, and no time is promised.
  Three seeds in 9,000 failed that way. In one, a group of four voters, one dead and one 1.85 s away, had no leader for the run's last 13 s. That was not traced.
- **A cut link comes alone**, and either end may be left behind, since nobody can tell which is at fault.
- **Seals are at least five round trips apart.** A late joiner gets one segment for each round trip, so it
  never caught up when seals, shrunk to 0.7 s, came faster. Nothing moves a client away from a slow edge that still works.
- **A long run's matches are not abandoned**, since seconds spent reconnecting are minutes there.
- **A replaced replica may stay** while a member on a slow host has not learnt of its removal.
- **A full disk with nothing to write** still counts as a copy, and a reboot that the end of the faults cuts short has said no goodbye.

All of this, with the cores' own growth, took a seed from 19 ms of CPU to 40. The second figure is from a
machine with four times as many busy threads as cores. The profile is flat: nothing has over 6%.

## Sweeps of 120,000 and 300,000 seeds

With standbys, heartbeats between hosts and officials in place, we ran three sweeps of seeds that had never been run, and
mended what we could between them. **None was clean.** No seed gave two clients different turns.

| Commit | Seeds | Failed |
|---|---|---|
| ad9b604 | 120,000 | 5 |
| a8b223f | 120,000 | 3 |
| c8ae412 | 300,000 | 5 |

The first two found four bugs.

| Seed | What happened | Cure |
|---|---|---|
| 2602134846 | Repeated stalls inflated a round trip, and a handover waited five times that. | Its timeout follows the newest measurement. |
| 2702013115 | That cure made a handover wait without end for a disk that had stopped. | The timeout may only shrink. |
| 2702015205 | Two hosts abandoned a founding, were drawn back in, and voted twice in a term. | A host remembers that term. |
| 2702137799 | A learner's old doubt made a sound group report its log as lost. | A majority of undamaged voters overrules it. |

In the other four, the simulator asked for more than the guarantees promise (a8b223f, tightened by an independent review in a1f10c1).

**These five still failed at c8ae412.** The causes are read from their logs, and were not confirmed by a fix.

| Seed | What happened |
|---|---|
| 3002712635 | Two disks of three were wiped before either had recovered, and a vote was forgotten. |
| 3002206570 | A group that two hosts had founded lost its founder for good, and waited for `accept-loss`. |
| 3002211090 | An anchor was destroyed before the key group was founded, and the cell waited for `accept-loss`. |
| 3002917673 | A damaged segment of a group with no matches was not repaired or deleted within 30 s. |
| 3003417473 | A replaced replica kept a damaged segment, while a member of its group kept recovering. |

The first three are limits that the guarantees state. The simulator reached them because `Operator::problem` called the cell whole
when it was not: it cannot see a replica that is missing altogether, or a group newer than its last overview. That judgement decides
when a second disk may be harmed and when an operator acts, so it should be mended first. The last two may be bugs.

## Sweeps after membership was recorded

With [cells of up to 16 hosts and fewer excuses](recorded-membership.md#what-the-simulator-does-now), about 130,000 trial seeds found nine
bugs. Three of them could lose saved turns, each only after damage to every disk of a group.

| Seed | What happened | Cure |
|---|---|---|
| 4789, 6417 `--damage` | A segment was damaged in different places on all three voters. One was replaced before they had exchanged their pieces, and threw its own away. | A learner waits until the segment is mended or lost. |
| 27652 `--damage` | A learner trusted a file from its earlier stay, which had rotted unseen. The voter with the only sound pieces was then removed. | A learner fetches every segment. |
| 25634 `--churn` | A learner counted a segment as present whose deletion was still queued. | The same. |
| 26715 `--damage` | A host that had lost all trace of its groups knew that it might have. A trim of its log removed that note, and after the next start a committed entry was given up without a word. | The note is written again with the tombstones. |
| 1699 `--churn` | A leader that applied nothing for seconds timed out the notice that a seat had moved. That player's inputs were ignored for ever. | What an edge is owed has no timeout. |
| 26299 `--churn` | A thawed leader read a connection's first `Attach` after its second, and the player was displaced by itself. | The one from the older feed loses. |
| 18051 `--damage` | An old lie was flagged late, because no replica could read the old reports until they were repaired. | The match waits for the repair. |
| 810 `--snapshots` | A learner had jumped to a later era's term, and ignored its removal for ever. | Only entries of a later era protect a replica. |
| 6883 `--officials` | Two hosts both gave way to a third with a slow disk, and so not to each other. They split the vote for 27 s. | A host gives way once to each rival. |

**The first attempt at 300,000 new seeds failed.** It began at seed 5,000,000, with 37,500 seeds in each of eight modes. We stopped it after
247,500, when 22 runs had failed. No run gave two clients different turns. One cause was the server's, and five were the simulator's.

| Runs | What happened | Cure |
|--:|---|---|
| 2 | A host was dropped and invited again while its segment writes hung. An old job's result made it count a file that a queued deletion then removed. | A result is void if a deletion is queued behind it. |
| 12 | The census counted a group that had never left its founder, which was destroyed. | Such a group cannot be missed. |
| 3 | A status lacked a revocation that was answered after the status was asked for. | The check goes by the time of asking. |
| 3 | A power cut hit a founding beside a host that was out for good, and no operator was called. | A saved proposal counts as a group that waits for that host. |
| 1 | An operator switched off one of two edges, and the other's link to the leader was cut for good. | The operator mends that link. |
| 1 | A draining process was set aside for its twin, and so was never stopped. | A drain stops both. |

**The second attempt failed too,** with 3 of 187,500 seeds from 6,000,000, where we stopped it because the code had moved on.

| Seed | What happened | Cure |
|---|---|---|
| 6001046 | A vouch is also a hash report, but an edge kept only the newest for the next leader. A lie about that turn was never flagged. | The edge keeps an older vouch as a report. |
| 6005547 `--churn` | A player came back after 12 s at 60 turns a second, and one of its reports never reached the leader. The SDK keeps only 256 for resending, which is the likely cause. | None. The guarantees state the limit. |
| 6005825 `--upgrade` | A player restarted twice within 0.5 s, across a change of leader, and was told that two inputs were lost. Both sessions had probably been given the same first number. | None. The inputs were never acknowledged, and P7 promises nothing during a failover. |

Seed 490 of `--damage` once reported a log as lost. The simulator had spared the last copy of an entry on a disk that had dropped the group, because damage
had taken the record of that drop.

**With the pacer, pushed turns and simulated UDP,** 3 of 135,000 seeds from 7,000,000 failed, and none gave two clients different turns.

| Seed | What happened | Cure |
|---|---|---|
| 7009842 `--churn` | A twin's disk went on stalling its segment writes after that fault had ended. | The simulator passes the fault's state on. |
| 7012686 | The only edge that worked had its link to the leader cut for good. | The simulated operator mends that link. |
| 7013527 `--snapshots` | Two honest seats voted 4 s late, just as the group lost its majority. A forgery was served until their votes could be saved. | None. P16 covers only prompt votes, but the check counts from when their turn was closed. |

So no sweep of 300,000 has yet been clean. The failures have fallen from one in 11,000 seeds to one in 45,000.

## Curing what those sweeps left

We ran the failed seeds again, each on a build where it still failed, and cured the system. No check was changed.

| Seed | What really happened | Cure |
|---|---|---|
| 6005825 `--upgrade` | We had guessed at two equal numbers. In fact the later process was given the lower one, 2,084 against 3,106, by a leader that knew nothing of the earlier welcome. A third leader then took the dead process's input. | The number is saved by the entry that a welcome already waited for, so it costs no time. |
| 6005547 `--churn` | The SDK's limit of 256 reports was the cause: the seed passed with only that raised. The edge had the same flaw, at 128. | Both keep as many as the room takes, which is 8,192. |
| 8010848, and 8016065 `--damage` | That cure failed 2 of 12,000 trial seeds. A client that reconnected every half second resent ever more. In the first seed, the repeats were seen to use up its seat's allowance of late reports. | Beyond the newest 256, a report is forgotten once a later input is saved. |
| 7013527 `--snapshots` | A leader that had lost its majority served a forgery for 5 s after it had recorded the votes against it. The check asked for more than P16 does, but withholding is always safe. | A snapshot must also win among the votes that are not yet saved. |

**We were wrong about 1464 `--overload`.** Its clients have no standbys, and so never go home. But going home takes 20 to 55 s, and the seed
allows 10 s to recover, so two edges must carry the load either way. It now passes unchanged, recovering in 3.4 s. We tried sending such clients
home too. That changed nothing in this seed, and a player behind a slow edge then connected once too often, so we took it out.

**What a seed costs.** These are milliseconds of processor time with the profile `sim`, on a machine with more busy threads than cores.

| Plain | `--stalls` | `--officials` | `--restarts` | `--damage` | `--snapshots` | `--upgrade` | `--churn` | `--overload` |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 125 to 180 | 115 | 140 | 170 | 175 | 185 | 270 | 360 | about 4,500 |

The processor's time is still spread thin: no function has over 8%. The profile `sweep`, with full link-time optimisation, saves about a fifth.
Larger first buffers in the host's outbox saved nothing that we could measure.

## A whole sweep

At f19fcc0, 300,000 new seeds from 9,000,000 ran in the eight modes, and 480 with `--overload`. **Six failed.** None gave a wrong turn or lost a saved one, and
all but one had a fault that never heals.

| Seed | What happened | Cure |
|---|---|---|
| 9012574 `--officials`, 9032040 `--snapshots` | A disk with syncs of 1.3 s seemed dead only now and then. Its leader added a learner each time, and removed it half a second later, for ever. | A replacement is abandoned only once every voter keeps up. |
| 9032085 `--upgrade` | A seat lied about old turns seven times a second, and one flag came after 42 turns instead of 40. Scans are 20 turns apart, which probably left too little for a scan among several faults. | None. Halving that spacing broke the test that limits what a flood of reports may cost. |
| 9022551 | A spectator never caught up. The simulator's jumps in time had left segments of four or five turns, a page never spans segments, and each took 585 ms on a slow link. | None. Real segments hold 30 s. |
| 9015764 `--snapshots` | A spectator went home to an edge whose link was 793 ms slow, and was waiting to move again when it was checked. | None. A client judges its home by its own path, and cannot see the edge's path to the leader. |
| 9025231 `--officials` | An empty group with two live voters, one with a slow disk, had no leader when it was checked. Its term had risen ten times, so they were probably handing it back and forth. | Confirmed and cured [later](#groups-that-did-not-settle). |

**The next sweep was worse.** At 3dd748f, from seed 11,000,000, 10 of 285,384 runs failed before we stopped it. None gave a wrong turn.

| Seeds | What the check said, and the cause where it is known |
|---|---|
| 11000127, 11000162, 11000193, 11000200, 11000229 and 11000318, with `--overload` | A player was 257 to 285 ms late, against P10's 250. That is 6 of 384, where the sweep before had none of 480. The pacer [took late reports for outages](congestion.md#an-outage-is-not-congestion), and so saw a filling queue too late. With that cured, all six pass. So did 1,492 new seeds from 12,100,000, of which 492 were picked from the hardest kind, and no player was over 154 ms behind. |
| 11015322, plain and with `--officials` and `--snapshots` | A group had no leader after the faults had healed. |
| 11014461 `--officials` | A match could not be created, because a group with four replicas was still recovering. |

## Groups that did not settle

We had blamed 11015322 and 11014461 on the new rule for abandoning a replacement. That was wrong: in both, the hosts rightly waited
for an operator, and the simulator sent none. The rule did have a flaw, which no seed had shown.

| Seed | What really happened | Cure |
|---|---|---|
| 9025231 `--officials` | With the third host dead, a home with syncs of 159 ms was no slower than the quorum, so it was given its group. A write that waited for two syncs made it degraded, and it handed the group back. | A group is not returned to a host whose syncs take over 100 ms. Links with a round trip near 400 ms showed no such loop. |
| None; a script | A voter on a slow link came back during its replacement, and the learner was as slow. Neither ever kept up, so the group kept four replicas. | A replacement is also abandoned once no voter has been lost for `replace_after`. |
| 11015322 | A host was mute for good, and another lost power. A link of the mute host was then cut too, and that fault overwrote the first in the simulator's record. So the host no longer counted as lost. | The simulator keeps the graver fault. |
| 11014461 `--officials` | The power failed 17 ms after a dead voter's second removal was proposed. Until that is saved, surveys must ask the voter, but the census already called it replaced. | The census allows an operator in that moment. So that this excuses nothing else, a cell is no longer whole while any removal is unfinished. |

A learner that never keeps up is still not exchanged for another while a voter is lost. Such a group runs on two voters.

With the second removal taken out of the leader, the new check failed all four seeds that we tried. With the cures, 2,000 seeds from 12,200,000
passed in each of five modes. So did the 17,124 plain seeds, of 200,000 from 12,300,000, that have a lasting fault and at least two others.

## Curing that sweep's failures of clients

Each seed still failed at f19fcc0, and passes there with these cures. No check was changed.

| Seed | What really happened | Cure |
|---|---|---|
| 9032085 `--upgrade` | The spacing of scans took only 18 of the 40 turns. A scan then waited until every report was saved, but the group had just lost its majority. Its leader closed 29 more turns, which the next term saved. | A scan is given the unsaved reports too, and waits for nothing. The spacing is unchanged. |
| 9022551 | As we thought, a page never spanned segments. | A page is filled from one block after another, until it has 64 KiB or 200 ms have passed. |
| 9015764 `--snapshots` | As we thought, an edge judged itself only by its own writes. | It refuses a `Return` while its round trip to the match's leader is 250 ms or more, or it knows no leader. The SDKs are unchanged. |

A `Return` that was accepted is dismissed only after 2 s of slow answers. A leader that has just died is slow too, and its players need their standbys then.

We considered holding turns back whenever a late report has waited too long, and did not build it. A busy disk would then
make turns late instead of flags. Reading the code showed one more way to lose 20 turns: a host passes over a scan while the job of the one
before is running. The request is now repeated when that job ends.

To search the whole class, we gave two matches of every seed 60 turns a second and a seat that lies about old turns. P17 failed in 3 of 700 such
seeds before these cures, and in 3 of 3,200 after them. Those three showed two more flaws.

| What happened | Cure |
|---|---|
| A report never reached a leader, though the input after it did. Turns from a leader behind a slow link flowed steadily, so the edge probably took the report for saved. | While an input is unsaved, the edge keeps a report until a later input is saved. It resends reports ahead of inputs. |
| A seat reconnected every half second, and its resent reports used up its allowance of late ones. | The leader remembers up to 8,192 of a seat's late reports, and ignores their repeats. |
| In a run of reconnects every half second, an honest seat's report arrived 90 turns after the input that followed it. This was one of 2,500 more such seeds. | Both SDKs resend reports ahead of inputs. That seed and 2,000 others then passed. |
| No seed showed this one. The report of a player who sends no inputs could still be forgotten too soon, beside a distant leader. | The edge waits longer by a period and its round trip to the leader. |

## The sweep from 13,000,000

At ffafd13, with all those cures, 300,000 new seeds ran in the eight modes, and 480 with `--overload`. **Four failed,** and none gave a wrong turn or lost a saved one.
Two were faults of the system and two of the simulator. All are cured, and no check was changed.

| Seed | What really happened | Cure |
|---|---|---|
| 13019397 `--damage` | A host fetches at most three logs at once, and three of its replicas were gathering pieces. Late answers to their surveys showed that a peer had repaired all three logs, so each turned to copying. Each then waited for a place, while it still held the one that it had gathered in. | A replica exchanges the place that it holds for the new one. |
| None; a unit test | A replica whose survey lost an answer while it gathered kept its place until that host answered again. Three of them stopped every other copy to their host. | A place is a lease, which ends with the transfer's timeout. |
| 13010443 and 13018711, `--damage` | Every disk lost the start of its log, and with it the cell's founding, so no host answered a survey again. A real host reads that from its owner file. | The simulator's disks have that file too. The hosts now report the loss, as they should. |
| 13032714 `--officials` | An edge on a lossy link never heard the answer for a connection that its player had given up. It asked for the seat again over each new link, and displaced the player three times. A client allows for once. | Each `Hello` asks only once. If the answer is lost, the edge closes the connection, and a client that is still there dials again. |

The leases decide only when a log is fetched, and not which, so the model checker is unchanged. With these cures, 3,000 seeds of `--damage` from 13,500,000 passed.

We first cured 13032714 by having a leader give the same connection the same epoch again (3c9bb9e). That costs no redial, but each new leader could still displace the player once more.
Having the SDKs allow for more displacements would have left other clients exposed. The chosen cure costs a redial only when a leader is lost between a `Hello` and its answer.

**The next sweep, from 15,000,000 at 54fb2d7, had one failure in 300,480.** In 15002770 `--upgrade`, a restart or an old disk had left a segment that its group was done with, and that file was then damaged. Such files were
deleted only at a compaction, which an idle group never makes. No turn was at risk. A damaged segment that is no longer needed is now deleted at once.
An independent review found that the first form of that cure could void a segment's write and stop a replica, so it now waits while a compaction is writing.

**The one after it, from 16,000,000 at 2d5e7e7, also had one failure in 300,480,** and that was the check's. In 16000624 `--snapshots` the census said that a host lacked a group which it was leading.
A later incarnation of that host had apparently been saved only by a machine that was then destroyed. The census now ignores what only destroyed machines saw, and an independent review found it as strict.

So no sweep has been clean at the first attempt. The failures have fallen from one in 11,000 seeds to one in 300,000, and those of the last five sweeps are all cured.

## The sweep from 41,000,000

Over 80,000 seeds ran while recovery was being changed, a third of them mixed, so most ran on builds before the last. No turn changed without an order,
outside the known issues. Every failure was traced.

| Seeds | What really happened | Cure |
|---|---|---|
| 41008417 `--restarts`, 41016736 `--upgrade` | A host rebooted eight times while a group waited. | [Incarnations are kept longer](bugs/eight-reboots-stop-a-waiting-group.md). |
| 41014358, 41017788 and 41029509 of `damage,gray` | A replay was called lost too soon. | [It gets a 503](bugs/replay-was-called-lost-while-its-holder-was-down.md). |
| 41014284 of `plain,losses,forget`, 41021452 of `plain,forget` | Running replicas went round and round in following a peer into its era, by a rule that was new. | They ask that peer even if it is degraded, and begin no era of their own. |
| 41029434 of `plain,losses,forget` | A lost segment was awaited from a former holder. | [It is asked](bugs/lost-segment-was-awaited-from-a-former-holder.md). |
| 41059160 of `churn,forget` | A segment was called lost while a replica was writing it. | That replica says that it is still to come. |
| 41063630 and 41069284 of `plain,forget` | Every log was erased, and after `init` a match got a 404. | [It gets a 503](bugs/match-with-no-trace-is-denied.md). |
| 41077262 of `plain,losses,forget` | Hosts took each other for superseded. | [They tell each other](bugs/two-superseded-hosts-never-heard-each-other.md). |
| 41029467 of `plain,losses,forget` | Blank hosts founded a new cell after the loss of the rest had been accepted. | The simulated operator empties the disks of the former cell. |
| About 30, with damage | A client was rightly told that its turns are lost, which the checks did not know of. | They ask the disks whether that is true. |
| 41012254 `--officials`, 41056546 of `damage,gray` | A group invited a host that had lost its disk unnoticed, and a second disk was then harmed. It stopped, as it must. | The simulator took the first disk for repaired. It now waits until all hosts know its incarnation, and beside a blank disk no other loses a summary. |
| 41032210 of `plain,losses,forget` | An accepted loss apparently took the end of a recorded match's loading, which is given up only after ten minutes. | None. The run is shorter than that. |
| 41022015 `--churn` | Two seats were dropped in an outage of 4 s. The third came back first and left, which ended the match. | The check accepts a match that its last seat in play has left. |
| 88102120 of `restarts,forget,losses` | An unwitnessed backup stood beside a wiped disk, which is a known issue. It was the second restore, and a witness knew only the first to be old. | The check follows a disk through later restores. |
| 340010875 and 340011218 of `restarts,forget,losses` | One host was destroyed and the logs of the other two erased. The operator ran `init`, and a key then made a second match, as the runbook warns. | The check knew only of an `init` after the faults. |
| 1060022882 of `churn,forget` | All three logs of the key group were erased, and the script then ran `init`, with the same result. | The check knew only of the operator's own `init`. A script's counts too, if no disk has the key group and a host carries it out. An independent review accepted the change, and asked for the second condition. |
| 90122174 of `plain,losses,forget` | A group went on in a lower era than that of a destroyed host, and was whole. The check took the members from that host's disk. | After an accepted loss it reads only the working disks. |
| 77100224 of `restarts,forget,losses` | A host kept a damaged segment of an abandoned era. | [It is deleted](bugs/a-damaged-segment-of-an-abandoned-era-stays.md). |

Two excuses have since been narrowed. A 404 for a group that no disk has is excused by an accepted loss only if that host was one of the group's members. A client
may be told that turns are lost only if no member can read that match's own block of a segment.

## Seals and holds

Once a group that may have lost a turn stopped for good, the checks no longer had to end at an operator's command. They had excused every changed turn from then on,
and had not demanded that any match finish. Now each match must end, be cut off and resumed under a new id, or be reported as lost. `--mix plain,backups` restores every
disk at once, and `--all` gives the seeds every mode in turn.

- **A hold needs two hosts** that have begun an incarnation, or been called lost, since the cell was last whole. A cut-off needs `accept-damage` or unnoticed backups.
- **After unnoticed backups** Raft's invariants are dropped for that group, and its matches' are kept. A changed turn ends the run without a failure only if no player
  who would return had that turn, and the match had been neither cut off nor archived. Revocations, reports and idempotency keys may be forgotten, then and after a seal.
- **A held match gets 30 s more** to resume, only if one of its seats had nobody to return.

| Seed | What really happened | Cure |
|---|---|---|
| 301026 of `churn,backups` | **A fork.** A deposed leader's unsaved entries held a compaction, so the hold had no links to compare, and a seat with other turns confirmed the log. | A room keeps its last 64 links across a compaction. |
| The test of that cure | **The same fork.** The link came in a later read than its `Hello`, and the edge ignored it. | The edge passes it on, and a claim that lacks one delays the verdict by 500 ms. A link that is later still is missed. |
| 92 | A late vote raised `hold_from` after the leader had proposed its hold, and it never led. | It proposes another. |
| 101086 of `churn,forget` | One reboot held a group whose move was just ending. | [A tombstone takes a voter out of the count](model-checking.md#what-it-found). |
| 2 of `plain,forget` | The sealed replica that knew most was dropped, and edges never turned to another. | They do. |
| 33 of `plain,backups` | A cut-off match with a lost segment stayed for an hour, and `health` failed meanwhile. | It is released like an ended one. |
| 100149 of `plain,backups` | A match that was created after the backup got a 404. | It counts as cut off, with no turns. |
| 300213 `--snapshots --late-votes` | A reissue was saved but not answered. The held room refused its retry, so the substitute had no pass, and the other seat had restarted. The match was held for ten minutes. | None yet. |
| 300069 of `restarts,forget,losses` | A sealed replica called turns lost that some disk seems to have had. | Not traced. |

The model has no compaction and no partial reads, so it could show neither fork. Seeds repeat a run only on the build that found them.

Three checks had misjudged earlier seeds. An input counts as sent even while the SDK holds its trace back. A backer that recants only after a snapshot has arrived
is left to the check of withdrawals. And a script's time limit leaves out the wait that the protocol imposes before a vanished player is dropped.

## The sweep from 500,000

An independent review ran 34,600 new seeds with `--all`, of a planned 100,000, on a busy machine. **22 failed, and all still do.** No check was changed.
None reported a changed turn or a second result, but the checks allow a changed turn after unnoticed backups that no returning player exposes.

| Seeds | Build | Failed |
|---|---|---|
| 500,000 to 507,999 | b15603d9 | 1 |
| 508,000 to 513,999 | A draft of ab59ffdd, with the same server and simulator | 3 |
| 514,000 to 534,599 | 235fb329 | 18 |

It also traced the two seeds above. 300213 [is cured](bugs/a-hold-refused-the-reissue-that-it-waited-for.md). In 300069 a running host had the turns, which is
[now fixed](bugs/a-sealed-replica-asked-only-its-logs-members.md). Reading that code showed that [a seal deleted sound segments](bugs/a-seal-deleted-the-last-sound-segments.md).

| Seeds | What really happened | State |
|---|---|---|
| 508786 and apparently 532067, of `plain,backups,officials` | Backups undid a reissue. The old pass's snapshot was served, or its input taken. | [A known issue](../docs/known-issues.md#backup-passes-for-power-cut). |
| 527145 and 528168 of `churn,forget` | Turns were called lost that a running host had. The sealed replica's log did not name it: in the first it was a former member with a shorter log. | [Fixed](bugs/a-sealed-replica-asked-only-its-logs-members.md). |
| 513592 of `plain,backups,losses` | A match that was created after the backups and a later hold got a 404. | [A known issue](bugs/a-tombstone-denied-a-match-that-backups-had-lost.md). |
| 516259 of `churn,backups`; 516381 and apparently 522581, of `plain,backups,officials` | One seat stayed away, and the others had restarted or were over 3 s behind, so none confirmed the log. | A stated limit. The fault model had promised more, and now says so. |
| 516073 of `churn,backups`, 517777 of `plain,backups,losses` | Backups undid an ending, so nobody returned. Handovers kept starting the hold's ten minutes again. | A stated limit. |
| 521357 of `plain,sizes,officials` | Apparently a handover started a hold's 30 s again, which the check does not allow for. | A stated limit. |
| 504041 of `plain,backups`, 515761 of `plain,backups,officials`, and apparently 526895 of `plain,losses,forget` | No disk had the group of a match that was being made. A create or a preload never looks its group up, so it gets a bare 503 for as long as it is retried. | Fixed: they look it up, and name the remedy. |
| 515551 of `churn,forget` | The turns were lost, but the check looked only after the replica that said so had been dropped. | It passes since a sealed replica asks every host. The check is unchanged. |
| 508353 of `plain,backups,losses`, and apparently 532321 of `restarts,forget,losses` | A create met a sealed group. The check judged the host's refusal, which the API turns into a 503. | The check now allows that for a group that was given up. |
| 517249 of `plain,backups,officials`, 530894 of `plain,losses,forget` | Apparently right refusals: of a preload whose match the backups lacked, and of a create whose match a seal had archived. | Allowed for a group that was rolled back, or given up. |
| 519706 and 526929 of `upgrade,forget`, 522336 of `plain,forget` | The simulator itself panics: `causes.unproven` names a machine that is no host. | Fixed. |

## The sweep from 600,000

46,590 seeds of `--all` ran in batches of 1,550, each on the newest commit while seats, saves, zones and the new data path were landing. So a seed repeats only on its commit.
That caught one regression within ten minutes: with a leader's sync put off, 177 seeds broke P9, and the change was taken back. These 36 others failed, six of them among the last 13,950, which had all the new code.

| Seeds, and their commits | What really happened | State |
|---|---|---|
| 600035 (a6a3cbe0), eight of `plain,saves` (d18b56c0, 12f2c791), and apparently 607946 (9cdf3086) | The check expected play of a seat that had left a recorded log. That was inferred, and not traced. | The check was changed, and an independent review found it exact. |
| 621852 (7e72f9f9), 627032 (5c1f334d) | The check did not allow for a fork's later start, or its inherited vouches. | The check was changed. |
| 600072 (a6a3cbe0), and apparently 609729 (d907b932) | A held match that may have ended gives no status, so the check did not see its hold. | The check was changed, and reviewed. |
| 615986 (fd566c3a), and apparently 623608 (95b320f5), of `--overload` | A spectator kept an attempt for 4 s at every edge, and had none left to dial. | Fixed. |
| 632673 of `--overload` (dafd588f) | A spectator had no turn for 10 s of an overload. In 140 seeds each, the longest such wait had a median of 1.5 s before the new code and 1.6 s with it, and a worst of 6.4 and 8.7 s. | Open. |
| 641076 of `plain,backups,officials` (e7d3afad) | **A turn changed.** Every disk went back 119 ms unnoticed. The only seat that had the lost turn had given an outcome, so the hold did not wait for it. It came 105 ms after the hold. | [A known issue](../docs/known-issues.md#backup-passes-for-power-cut). |
| 612660 and 612956 (133dae3b), 651399 (8154ea65) and 662203 (c7c0ad24), of the same mix | Apparently, backups undid a reissue. | [A known issue](../docs/known-issues.md#backup-passes-for-power-cut). |
| 629574 of `plain,losses,forget` (5c1f334d) | A match that was created after a backup and a later hold was denied. | [A known issue](bugs/a-tombstone-denied-a-match-that-backups-had-lost.md). |
| 628760 of the same mix (5c1f334d) | One host was accepted as lost, one lost its log, and the third rebooted without its log and was then given a backup, which its marker rightly lets pass. The group held. | The check's excuse for unnoticed backups misses this. |
| 607649 of `restarts,forget,losses` (e1167d7d) | All three logs were lost and two losses accepted. A key then made a second match. | Apparently the check did not count the cell as erased. |
| 636975 of the same mix (0a8c22aa) | An input to a match that had ended 14 s before was rightly called lost, under a number that an earlier run of that client had used. | Open, and harmless. |
| 643405 of `plain,backups` (17c7023d) | Turns had rotted on all three disks. The check agreed twice, and then looked after a replica had been dropped, as in 515551. Our guess that a sealed replica could have rebuilt them was wrong. | The check is wrong. |
| 611223 (a3d01955), 623612 (95b320f5), 626422, 626757, 628943 and 629199 (5c1f334d), 636116 (0a8c22aa), 662951 (c7c0ad24) | Refusals, and matches that did not resume or end in time, after backups or lost disks. | Not traced. |
| 665219 of `restarts,drop-in` (d07bd859) | An assignment was refused because its seat had a player. | Not traced. |

## The sweep from 710,000

32,550 seeds of `--all`, up to 742,549, again ran in batches on the newest commit. The table has all 38 that failed, and the small seeds of other runs.
"Apparently" means that the cause was read from the seed's log, and not confirmed by a probe or a fix.

| Seeds, and their commits | What really happened | State |
|---|---|---|
| 720298 of `plain,losses,forget` (cb3181d4) | **A key made two matches.** Hosts that had all lost the register replaced the key group unasked. | Fixed in 0c7a0a47. |
| 9026 of `hangs,gray` | **Matches stood still for good.** A host whose segment writes hung won an election, and neither led nor handed over. | [Fixed](bugs/a-leader-that-could-apply-nothing-kept-its-term.md). |
| 726314 of `plain,sizes,officials` (e249cfd9) | A host died before `init`, and kept the new cell in format 1. A match of nine seats got a 503 for ever. | [Fixed](bugs/a-cell-founded-without-a-host-stayed-in-format-1.md). |
| 729568 of `plain,desyncs` (2d5e2c6b) | A flag had one hash against one. The third came late and raised no other, so the odd seat never reloaded. | [Fixed](bugs/a-tie-was-never-broken.md). |
| 224 of the test of damaged tablets | It still failed once tablets were repaired from several disks. The simulator had destroyed a tablet's last copy. | It now spares that, like an entry's. |
| 713014 of `restarts,corrupt` (f1c8d1ec) | Two segments were on no disk. The check agreed twice, and then looked after the replica that named them had been dropped. | The check now remembers them. |
| 711013 of `churn,forget` (b33e3fb6) | Nothing was held again. A former member had kept a higher `hold_from` for the same hold, and gave it to a learner ten seconds later. | The check is wrong, and unchanged. |
| 719149 of `plain,forget` (7b06354a) | Apparently a wipe and a backup undid a match's last preload, so its `End` was rightly refused. | The check is wrong, and unchanged. |
| 725959 of `plain,gentle,backups` (e249cfd9) | Apparently a player vanished while loading a recorded log. After the hold, the start rightly waited up to 140 s for it. | The check is wrong, and unchanged. |
| 722291 (abe07467) and 726780 (e249cfd9) of `plain,backups,officials`, 723896 of `churn,backups` (c6cdbc45) | Apparently one seat stayed away after a power cut. The others had left, restarted or were 3.4 s behind, so none confirmed the log. | A stated limit. |
| 718443 of `plain,backups,officials` (7b06354a), 730912 of `plain,backups,losses` (833cc0b9) | Apparently no seat confirmed a backup's log, and a handover started the hold's ten minutes again. | A stated limit. |
| 727245 of `plain,backups,officials` (ebda07cc) | Apparently backups undid a reissue. | [A known issue](../docs/known-issues.md#backup-passes-for-power-cut). |
| 727779 of `plain,departures,losses,forget` (ebda07cc) | Apparently a host that was removed while frozen took up its old log beside two other old disks. The group's three real members were wiped or restored, or off and accepted as lost. | Outside the model, [as it reached none that knew](../docs/known-issues.md#lost-hosts-run-on). |
| 261 of the same mix (near 13fb119d) | Apparently every log of a group was lost. A backup brought one back between the hosts' answers and the command to remove that host. | Outside the model: the answers were true when given. |
| 731292 of `plain,losses,forget` (833cc0b9), and apparently 181 of `plain,forget` (near f2328657) | Two logs were lost, and the only sealed replica was a round trip of 1.3 or 2 s away for good. An edge takes such a host for silent most of the time, and sends a player away after 1.5 s. So players never heard of the cut-off. | Open, and outside the model: it takes three faults. |
| 727230 of `churn,viewers` (ebda07cc) | A timeline had a stall of 257 ms in which a client got five turns. Apparently the leader waited for its segments while a follower relayed them. | Open. |
| 721045 and 722009 (abe07467), 723127, 723250, 723386 and 723390 (c6cdbc45), 724226, 724968 and 725313 (798aed93) | A timeline had a stall in which turns had closed. | Not traced one by one. None has come in this form since e249cfd9. |
| 0 and 38 of `plain,gentle,gray,desyncs`, 155 of `upgrade,viewers` | They failed the timeline's check too. | Not traced. They pass on ebda07cc. |
| 235 of `plain,departures,losses,forget` (near 409dab94) | A spectator waited on an archived match. | Not traced. It passes on 409dab94 itself, and no log was kept. |
| 733852 of `late-votes,viewers` (f1f2901d) | Two forgers of eight seats reported first, and so were a flag's majority. Clients that replayed it missed that a later flag had overturned it, and reloaded again and again. | [Fixed](bugs/a-joiner-believed-an-overturned-flag.md). |
| 738259 of `churn,departures` (6ba0290c) | Host 1 was removed while frozen, and was alone up after a power cut. A probe showed that only it recorded host 3's removal. It then heard of its own and was emptied, so the cell never knew, and an operator took host 3 back. That had no replica, and joined as a learner. | [A known issue](../docs/known-issues.md), `removal-forgotten`: the API too asks only the hosts that answer. |
| 742161 of `plain,departures,losses,forget` (61141e31) | A probe showed that two removals were recorded only by hosts 1 and 3. Both disks were then rolled back. | Apparently the same issue. |
| 735191 of `plain,forget` (2a2d2fa8) | Apparently as in 628760. One host was frozen, one lost its log, and the third was wiped, rebooted and then given a backup, which its marker lets pass. | Outside the model. The check is wrong, and unchanged: `note_rollback` takes every marker that proves nothing for one that exposes the backup. |
| 736277 of `upgrade,forget` (2a2d2fa8) | One host was destroyed, and the others lost their logs. A probe showed that `init` then founded a new cell, which takes the newest format at once since 726314. | The check is wrong, and unchanged: it still waits for the old cell's hosts. |
| 739579 of `plain,desyncs` (d31d3262) | Faults from 103 ms on kept the new cell in format 1 for 9 s. The flag came at 1.6 s, so apparently it opened no postmortem. | A stated limit. The check is wrong, and unchanged: it looks at `format_max`, and not at the format in use. |
| 734343 of `plain,backups,losses` (f1f2901d) | Apparently backups undid a preload, as in 719149. | The check is wrong, and unchanged. |
| 742379 of `plain,backups,officials` (61141e31) | Apparently the start of a recorded log waited for a player who had vanished, as in 725959. | The check is wrong, and unchanged. |
| 736833 of `plain,backups,officials` (820bb977) | Apparently backups undid a revocation, and a withdrawn snapshot was served. | [A known issue](../docs/known-issues.md#backup-passes-for-power-cut). |
| 740123 of `plain,backups,officials` (d31d3262) | Just after every disk was restored, a `Resume` was refused because another command had come first. | Not traced. |
| 733324 of `churn,departures` (f1f2901d) | A timeline had a stall of 208 ms in which a client got four turns, much like 727230. | Not traced. |
| 738115 (6ba0290c) and 742486 (61141e31) of `restarts,upgrade,snapshots` | A panic, with the same message as seed 13 of `--upgrade`. There, a leader sent pings to an edge that had just closed, in a cell that used format 1. | Fixed in 18185ba2. |

## The sweep from 8,000,000

A rollback or a seal used to switch whole checks off. The oracle now knows which committed entries a group has lost, and so its *lost time*: from the commit of
the first until the group went on without it. Only what was confirmed in that time may be missing.

| Check | What it now allows |
|---|---|
| A match is denied, or may be lost | It was confirmed in the lost time, or the archive has it. |
| A revocation or a key is forgotten | It was answered in the lost time. Before format 3 a seal loses every key. |
| A spectator is ahead of its delay | The turn that released it could have closed in the time that backups lost. |
| A flag is late | A report and its deadline lie on either side of the lost time, or of harm to the disks of a group that lost data. A groundless flag always fails. |
| A broadcast's file changes | Nothing. |
| Raft's invariants break | The group is on unnoticed backups. They count again once the cell is whole. |
| A create or a preload is refused after a loss | The matchmaker starts again, with a new key if it must, and that match has to be played and archived. |

A violation that the oracle can show to be a known issue is named by its id. It still fails its run, and the sweep.
`--mix plain,founding` aims faults at a cell's first moments, which few seeds had hit.

| Seeds | What really happened | State |
|---|---|---|
| 7013447, 7025808 | Backups undid a match's loading, and its players were turned away for ten minutes. | [Open](bugs/backups-left-a-played-match-loading.md). |
| 8052082 of `--restarts`, 20 of `--upgrade` | **A sound match was cut off** when its leader changed during a hold. | [Fixed](bugs/an-edge-forgot-its-players-links-in-a-hold.md). |
| 8041846 of `plain,forget,officials` | A match whose group had gone got a bare 503 for ever. | [Fixed](bugs/bystanders-sent-callers-round-for-a-lost-group.md). |
| 8100173 of `plain,losses,forget,viewers` | A viewer of a match with lost turns waited for ever. | [Fixed](bugs/an-origin-called-a-lost-match-live.md). |
| 44 and 311 of `plain,departures,founding` | A host got a group between the answers that cleared it and its removal. | [Fixed](bugs/a-leaving-host-was-given-a-group-and-removed.md). |
| 16 of 651 of that mix | A key group that had never run was not founded again. | [Fixed](bugs/successors-of-removed-hosts-passed-for-erased-disks.md), but for 319, whose successors apparently lost power before they had saved anything. That is `founding-stalls`. |
| 8200449, 8200564 and 8200634 of `plain,backups,officials`, and probably 740123 | Backups undid an order to pause or resume. | `backup-revives-a-pass`. |
| 8200659 of that mix | One seat stayed away after a power cut, and the other had restarted. | `snapshots-confirm-nothing`. |
| 8200011, 8200154 and 8200264 of `upgrade,forget` | A cell that `init` founds takes the newest format at once. | The check now asks that its hosts have all run that format. |
| 8200037 and 8200351 of `plain,departures,losses,forget` | Backups erased every record of a removal, or came between its answers and its command. | The check asks the disks. |
| 8300224 of `plain,forget,saves`, like 628760 and 735191 | A host was rebooted on a blank disk and then given a backup, which its marker lets pass. The group held. | The check now counts that backup as unnoticed. |
| 7031136, 7031229 | The check took a disk that was blank at its removal for an old one, and the simulated operator wiped a host that had joined again. | Mended. |
| 8002261 of `late-votes,viewers` | A backer recanted 14 ms before a snapshot arrived. | The check needs that sent before the request, or saved before the arrival. |
| 8000796 and 8005590 of `restarts,snapshots,saves` | An outvoted spectator had just set its world aside. | It has a rejoiner's time from that dial. |
| 7016143, 7000525, 7027268, 7020954 | Apparently a former member's view was believed, handovers started a hold again, and a sealed replica lacked a segment that another had as entries. | Fixed earlier, and not seen since. |
| 601 of `plain,departures,founding` | A sealed match was archived, and the hosts with its sound segments were removed. The last replica told a spectator that the turns were lost. | [Fixed](bugs/a-leaving-replica-took-a-seals-last-segments.md). |
| 8053337 of `plain,sizes,officials` | A host was destroyed 31 ms after a new cell's start. The cell stayed in format 1, and took no match of nine seats. | `founded-in-format-1`. |
| 8051187 of `--overload` | A spectator's join was stuck for over 10 s. | [Traced later](#the-sweep-from-9000000). |
| 8052435 of `plain,sizes` | A spectator of 250 seats at 1 Hz, which had caught up, was not level when the check looked. | [Fixed](bugs/shuffled-packets-passed-for-congestion.md). |
| 7001149 | A group was founded with a mute host as its absent voter, and another of its disks then went back. Apparently that was one fault more than the scenario allows. | Not seen since. |
| 7007014, 7013762, 7023157 | A cell made no match after two lost disks, a false stall, and a viewer that reloaded again and again. | Not traced, and not seen since. |

## Operators' commands

`--mix plain,gentle,commands` gives `give-up`, its undo, `accept-loss` and the request of `decommission` at random hosts, by the API's own `OrderCase`. They race, cross cuts, lose calls
and answers, arrive late, die with their host and are repeated. The oracle reads only the disks. A success must be on one already, and a refusal on none. After the faults all disks must agree,
on something that a command made so and no later success undid. `accept-damage`, `init`, `drain`, the removal itself and the API's own steps are not covered.

It found [one bug](bugs/a-refused-undo-took-back-a-loss.md). Random seeds seldom notice a wrong outcome: two planted bugs failed 7 and 1 of 500. So scripts interrupt an order at each moment, and those notice both.

## The sweep from 9,000,000

129,000 seeds of `--all` ran in batches, on six builds in turn, and 42 failed. The table has those below 9,111,000.

The commit is f3cbd676 unless another is named. `--all` had 53 modes until 775c9833, and has 59 since.

| Seeds | What really happened | State |
|---|---|---|
| 9078210 (775c9833) | **A group went on without a committed entry.** | [Fixed](bugs/a-log-that-was-set-aside-counted-as-sound.md). |
| 9079187 (775c9833) | **A group went back to an old log.** | [Fixed](bugs/damage-took-a-tombstone-unnoticed.md). |
| 9034216, 9041791 | **A player never had an input saved again.** | [Fixed](bugs/a-player-never-moved-to-its-standby.md). |
| 9032399 | Two joiners never got a snapshot. | [Fixed](bugs/two-rooms-evicted-each-others-snapshots.md). |
| 8052435, and apparently 9044219 | An edge slowed a large match down for no cause. In 9044219 a desync's evidence never arrived. | [Fixed](bugs/shuffled-packets-passed-for-congestion.md). |
| 941058 of `plain,departures` | A host founded the key group just before its removal. | [Fixed](bugs/a-leaving-host-founded-the-key-group-on-itself.md). |
| 636975 (0a8c22aa) | A sealed replica gave a `first_seq` of 0. | Fixed in 076e0102. That change alone cures the seed. |
| 9004768 | Backups undid a loading. | Fixed in dbb974f6. |
| 940282 of `plain,departures` (4a86df93) | A cell that `init` founded took the newest format at once. | The check was mended in a25bcbd6. |
| 665219 (d07bd859) | A dropped player returned to leave, in the very turn that the assignment named. The refusal was right. | The official retries, and the turns must show that the seat was in play. |
| 1306 of `plain,backups,officials`, 9017222, 9041124 | After a hold, a lobby rightly waited for its absent seat. | The limit has that wait added, up to the start timeout and the time to load. |
| 9059622 (05235d63), 9075217, 9099938 (775c9833) | A hold rightly waited ten minutes for a seat whose absence would end the match. | That time is skipped, and the match must then end. |
| 8060679, 9020069 | The matchmaker gave up a match with no trace. Its hosts returned, and nobody ended it. | It must now be ended and archived. |
| 9002212 of `plain,forget,saves` | A spectator of an archived match waited for its group, of which only a lost host had a trace. Seed 235 above had that symptom, but cannot be repeated. | Such clients wait until `accept-damage`. The check allowed that, but counted the lost host's replica. |
| 9001339 | An emptied host first heard a host on another cell's directory, and joined that cell. | The simulated operator empties it again. |
| 9031390 | A replica asks every holder once more before it calls turns lost. At 1.5 s a round trip, the edge has sent the client away by then. | `far-replica-hides-lost-turns`. |
| 9001342 of `plain,departures,losses,forget,witness` (a16105c8) | Hosts 1 and 2 never heard each other, so the votes for a new key group were never unanimous. | `sealed-keys-await-a-link`. |
| 8051187 of `--overload` (a0372acd) | A handshake took 2.9 s, and the SDK apparently lengthened its waits as for a path that long. | `join-waits-at-a-slow-edge`. |
| 9042737 | A client had two turns 7 ms before their leader published them, apparently from a follower. | [Fixed](bugs/a-timeline-ended-a-stall-late.md). |
| 9010678, 9017327 | A seat stayed away after a power cut, and the others lacked over 3 s of turns. | `snapshots-confirm-nothing`. |
| 9002567, 9014325, 9045443, 9047185, and 9072875 and 9094589 (775c9833) | A host was lost in a cell's first 100 ms. | `founded-in-format-1`. |
| 9026532, 9029445, 9039144, 9043492 | A cell that had made no match awaited `init`. In 9029445 only one disk was harmed. | `founding-stalls`. |
| 9090978 (775c9833) | A match played on after unnoticed backups, and was then sealed on a backup of the history that it had lost. | `backup-passes-for-power-cut`. |
| 9091950 (775c9833) | A replica that was sealed, apparently on an old backup, let a revoked pass read. | `backup-revives-a-pass`, as are the seeds that this table leaves out. |
| 9103513 (775c9833) | After an outage at the founding, the key group waited for a dead host that was no member. Apparently too few voters had saved a log. | `reboot-beside-dead-host`. |
| 10003739 of `plain,gentle,commands` (9a2c5a3b) | The only running host accepted a loss, and had missed an earlier `give-up --undo`. | [The undo won](bugs/an-earlier-undo-outranks-an-accepted-loss.md). |
| 10009130 of `churn,backups` (9a2c5a3b) | Three seats returned and confirmed nothing. Apparently they were far behind, and a fourth stayed away. | `snapshots-confirm-nothing`. |
| 10018809 of `plain,losses,forget` (9a2c5a3b) | A segment's only sound copy was on a host that was off, and whose loss had been accepted. A spectator was told that it is lost. | The check is wrong, and unchanged: it counts that host's disk. |

## A sweep with one store

At 7d3bafd5, `--all --first 31001000 --count 20000` passed 19,998 seeds. No turn was lost or changed.

| Seed | Failure | Verdict |
|---|---|---|
| 31006296 of `hangs,gray` | A stall in the timeline ends 33 ms late | New, and part of `timeline-misjudges-a-stall` |
| 31018554 of `plain,backups` | A match does not resume | `snapshots-confirm-nothing` |
| 7465 of `plain,departures,losses,forget`, from another run | A machine lacks a segment for good | New: `stale-voter-withholds-a-segment`. With the check of `voters` in `catch_up_if_awaited` bypassed, that seed passed, and so did 1,499 of seeds 7000 to 8499 |
| 7193 of that mix, which is the other one, and also fails without the bypass | A create never ends | By its log `sealed-keys-await-a-link`; not traced |

## The sweep from 51,000,000

28,400 fresh seeds of `--all` ran on five builds in turn, and 17 failed. Only the last 3,550 ran on the final server. A seed took about 0.6 s of a busy core.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 0b6e0ff8 | 51,000,000 | 6,390 | 5 |
| d3e8888e, with the checks of live copies mended | 52,000,000 | 7,810 | 4 |
| Just after 141c919e | 53,000,000 | 5,680 | 1 |
| 3f849250's change, on 3bf8683b | 55,000,000 | 4,970 | 3 |
| 4923f88b | 57,000,000 | 3,550 | 4 |

Besides those, 2 of 150 seeds of `--overload` from 54,000,000 failed on the third build, and none of 300 on the fourth. On the fourth, 1 of 60 seeds of `growth,even` from 56,000,000 failed, and its seed 6008 passed.

| Seeds | What really happened | State |
|---|---|---|
| 53004285 | **An aborted match kept a turn that its players never had,** after unnoticed backups. | [Open](bugs/an-abort-kept-a-replaced-turn.md), in `backup-passes-for-power-cut`. |
| 57000487 | **A timeline blamed an edge** for a player's restart. Apparently the edge's death in the lobby still counted, since it is dated in turns. | [Fixed](bugs/an-edges-fault-never-grew-old.md). |
| 57003311 | The same verdict, 7 s after the last fault. | Fixed there too. |
| 51002505, 51003286, 52004173, 52004954, 54000022, 54000080 | An overloaded cell did not recover, or was late. In the four that were traced, it had shunned its overloaded edges. | [Fixed](crowded-cells.md#hosts-without-edges), in two steps. |
| 51004000 | A match played on from unnoticed backups, and its live copy was the first to show a changed turn. | `backup-passes-for-power-cut`. The check now weighs that as it does a client's changed turn. |
| 51000024, 57002434 | Unnoticed backups erased a young match, which then left its group's live copy. | The same issue. The check now allows that for a match that was first copied in the group's lost time, which cures only the first seed. |
| 55003430, 57002151 | The oracle names `backup-passes-for-power-cut`. | Listed. |
| 52007372, 55002438 | It names `snapshots-confirm-nothing`. | Listed. |
| 51004106 | It names `founding-stalls`. | Listed. |
| 52006413 | Two disks of a key group that had never run went back, so it rightly stopped. | The check is wrong, and unchanged: that scenario should harm one disk at a time. |
| 55000644 | A grown cell moved replicas for the whole 30 s in which it should have been seen whole. | Apparently the check is wrong, since each move kept its three voters. It is unchanged. |
| 56000020 | Two groups returned to a shunned and restarted host after 90 s and 154 s, and so leaders moved too late. We first took that for an oscillation. | Not traced, and not listed. The seed passes on 4923f88b. |

The control plane's simulation played seeds 5100 to 5139 in each of its four stories, near 0b6e0ff8. One failed, because the lost cell's story used one idempotency key for two matches. With that mended, all 40 of that story passed.

## The sweep from 58,000,000

20,000 fresh seeds of `--all` ran on the server of 654de8dd, in nine minutes on 22 cores. Seven failed, and none with a changed turn or a lost input.

| Seed | What happened | State |
|---|---|---|
| 58009073 | **A timeline blamed an edge** for a restart during a recovery check. | [Fixed](bugs/an-edges-fault-never-grew-old.md). |
| 58006978 | The oracle names `founding-stalls`. | Listed. |
| 58003727 | One side's state of a desync was not collected. Its player's edge was partitioned 0.7 s before the flag, so we suspect a lost vouch. | Not traced: `desync-state-is-not-collected`. |
| 58004921 | A sealed replica failed twice to assemble a replay, and then tried no more. We suspect that it waits for wiped hosts to deny a segment. | Not traced: `aborted-match-is-not-archived`. |
| 58015090 | A sealed group's damaged segment stayed on a disk. | Not traced: `damaged-segment-stays`. |
| 58016994 | An `accept-loss` succeeded among two undos and a `give-up`, and a disk did not have it in the end. | Not traced. Listed by its symptom, under `undo-outranks-a-later-loss`. |
| 58019849 | A host still held a replica 34 s after its replacement. It was dropping such replicas one every few seconds. | Not traced: `replaced-replicas-linger`. |
