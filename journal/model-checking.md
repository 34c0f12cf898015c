# Checking our additions to Raft with a model

## The problem

Raft is proven for disks that forget nothing, and for one process to each member. We promise more, and an independent review forked
matches in three ways that the simulator's seeds had missed. So [`crates/testing/model`](../crates/testing/model) describes one group
in a cell of six hosts, and Stateright tries every order of its steps. A *fork* is two different entries committed at one index, a
leader that lacks an entry which was committed by its term, or two different turns in one place among what seats, replicas and the archive have.
No operator's command excuses one.

We chose Stateright over TLA+ because the model can call the server's own `Survey` and `Members`, so those cannot drift from it, and
because it runs in `cargo test`. A rule is taken out on the model's side, by changing what the survey is told or what is done with its
result. The server has no switches for this.

## What it found

**A learner that never heard of a twin.** A learner is removed and not told. Another member gets a second process, which surveys
the voters. The learner is invited again, and makes no survey, because its replica is still running. Once promoted, it makes a majority
with the superseded process, while the leader makes one with the new process. Our first mend had the invitation carry the leader's
register (the commit "Let an invitation carry the leader's register"). Now the promotion carries it. That is as safe in the model, and
surveys need not ask learners at all, so a dead learner holds nobody up.

**A removed voter that could still be elected.** Of four voters, one holds its own removal and has not heard that it is committed. A
twin's survey does not ask it, since it is no member. It then wins with one honest voter and the superseded process, and the twin wins
the same term with the other honest voter. Now surveys go on asking a removed voter until a second entry, which it is never sent, is
committed. We did not forbid it to stand, because its log may be the only one that can win. We did not put the register in every
acknowledgement, because that costs bytes on every turn. Random walks found this one, after every scenario that we had written had
passed. So the scenarios are no proof that there is not a third.

Each has a story in `crates/core/host/tests/stories/identity.rs`, which failed before the mend.

**The assumption was too wide.** We had assumed that former members may be rolled back at any time. But if two were restored from before
the group left them, and the third was off all along, the three elected a leader. A survey now [asks the other hosts](bugs/former-hosts-revived-an-old-log.md).
The model assumes that a member which is on an old disk *unnoticed* is the only one that has forgotten something. Any number of disks may be
blank, behind their markers or known by a witness to be old.

**A hold committed a turn that nobody had saved.** A leader dies with an unsaved turn on its disk, the others play on with another in its place,
and both come back on older backups. The dead leader's log is then the best, and the entry of the hold commits it. The seats were ahead, so the match
was cut off, but its replay had the wrong turn. We found this while writing the model, and `backups-beside-an-unsaved-turn` confirmed it. A held room now
serves and keeps only what was known to be committed at the election.

**A seat's number was not enough.** In the first run of `two-backups`, the deposed leader closed as many unsaved turns as the seat was ahead, so the seat
confirmed a log that it had never seen. The design had left links out as not worth a change to every SDK. Seats now name them.

**A refused log must count as a doubt.** A host that is called lost may still commit with a second one. If that one is then wiped, and the first one's log is
merely ignored, the third goes on without the entry.

**One reboot held a group.** The simulator found this, and `reboot-during-a-move` repeats it. A voter that had been removed and had dropped its replica still
counted as one of four, so two current voters were no majority. Its tombstone now takes it out of the count.

**The model hid forks of its own.** A candidate could stand only for the term after its own. Once recoveries took a new term, a stale replica could never catch
up, and `two-old-disks` no longer forked without its rule. Only the test that takes each rule out showed that.

## Seats, holds and seals

A scenario with seats allows any number of unnoticed backups, so the log may lose entries, and only the match must not fork. There are no timers: a seat
either returns during a hold, or never does. Some scenarios also demand that nothing is held, or that nothing is cut off. `Seal` may come at any host at any
time, and no other host need hear of it. Without seats, a lost host beside an unnoticed backup forks the log, so only a loss that is withdrawn meets one.

Three scenarios fork under every rule, and `cargo test` keeps them on record. They are outside the fault model.

| Scenario | What the hosts and the returning players cannot tell it from |
|---|---|
| `only-an-absent-seat-is-ahead` | A power cut just after the backup, from which that player does not return |
| `a-lost-host-runs-beside-a-backup` | A reboot beside a host that is really gone |
| `backups-of-a-smaller-cell` | A power cut of a cell that never grew |

## The searches

A scenario plays a fixed opening, and then allows a few elections, proposals and faults, with any number of messages. Each search below
that finished visited every state within those bounds, found no fork, and found a state in which an entry is committed after the last fault.
[`scenarios.rs`](../crates/testing/model/src/scenarios.rs) says which hosts may do what. A *loss* is a wipe or a rollback.

| Scenario | After the opening | States |
|---|---|--:|
| `two-wiped`, `two-behind-their-markers`, `two-witnessed` | 2 disks that forget, 1 turn, 1 election | 69,487 for the first |
| `damaged-beside-a-backup` | A lost last entry, an unnoticed backup, 1 election | 15,388 |
| `twin-on-a-copy` | A twin on the same machine, 1 turn, 1 election | 9,160 |
| `seal` | 2 seals, 1 turn, 1 election | 5,477 |
| `lost-beside-a-wiped` | An accepted loss, a wipe or a reboot, 1 turn, 1 election | 46,628 |
| `withdrawn-loss` | A host that was accepted as lost returns; 1 loss, 1 turn, 1 election | 140,067 |
| `lost-but-running` | The group has gone on without a host that runs; 1 wipe, 1 turn, 1 election | 47,637 |
| `lost-host-returns` | It has gone on from a backup, and the lost log has the higher term; 1 election | 206 |
| `two-backups`, `three-backups` | One seat is ahead of the backups; 1 turn, 1 election | 5,206 for the first |
| `backups-and-a-straggler` | The seat that is ahead stays away, and the other is far behind | 5,206 |
| `backups-beside-an-unsaved-turn` | The best log is a deposed leader's; 1 seal, 1 election | 7,314 |
| `backups-within-an-unsaved-turn` | It has as many turns as the seat; 1 turn, 1 election | 5,206 |
| `power-cut-with-seats` | One seat never returns, and nothing may be cut off | 10,999 |
| `rolling-reboot` | 2 reboots or losses, one after the other; nothing may be held | 56,623 |
| `reboot-during-a-move`, `replacing-a-dead-host` | Nothing may be held | 6,382 for the first |
| `two-old-disks` | Two former members on backups, 1 turn, 1 election | 371 |
| `lost-disk` | 1 loss, 1 turn, 1 election | 37,521 |
| `lost-vote` | 1 wipe, 2 elections | 11,079 |
| `two-copies` | 1 wipe, reboot or abandoned founding, 2 elections | 88,050 |
| `twin` | A twin's survey, 1 proven restart, 1 turn, 1 election | 143,728 |
| `twin-then-wipe` | 1 wipe, 1 turn, 1 election | 84,237 |
| `twin-beside-a-learner` | The end of a twin's survey, 1 turn, 1 election | 16,387 |
| `learner-invited-again` | 1 turn, 1 election | 6,302 |
| `twin-beside-a-removed-voter` | A twin's survey, 2 elections | 30,198 |
| `twin-invited` | 1 turn, 1 election | 5,197 |
| `moved-and-wiped` | Six hosts boot in any order, two of them wiped; 1 election | 33,919 |
| `moved-and-forgotten` | The roster lacks the new hosts; 1 restart, 1 turn, 1 election | 2,813 |
| `backups-at-any-time` | A seat is ahead; 3 reboots or backups, 1 turn, 1 election | Did not finish |
| `seals-beside-a-loss` | An accepted loss, 1 wipe, 1 seal, 1 turn, 1 election | 214,214 |
| `two-losses` | 2 losses, 1 turn, 1 election | 409,035 |
| `two-copies-with-faults` | 1 abandoned founding, 1 restart or wipe, 2 elections | 2,612,295 |
| `power-cut` | 1 power cut, 1 loss, 1 turn, 1 election | 785,240 |
| `twins-take-turns` | 1 twin, 1 start-over, 1 turn, 1 election | 776,641 |
| `replacement` | An invitation, a promotion, 1 loss, 1 election | 1,282,407 |
| `removal` | A removal, 1 dismissal, 1 loss, 1 election | 7,413,086, before holds |
| `replacement-beside-a-twin` | 1 twin, an invitation, a promotion, 1 election | 628,535 |
| `promotion-beside-a-twin` | A twin's survey, a promotion, a removal, 1 election | 914,197 |
| `removal-beside-a-twin` | 1 twin, a removal, 2 elections | 353,158 |
| `moved-then-power-cut` | Six hosts boot in any order; 1 loss, 1 election | 1,120,514, before holds |

Those down to `moved-and-forgotten` are in `cargo test`. The rest take minutes. Those marked *before holds* have not been searched to the end since. Only the `moved` scenarios involve all six hosts.
A whole replacement by any leader, beside a loss or a twin and an election, did not finish in 200 seconds on three threads, so it is
split into its parts.

`everything` allows a twin, 2 losses, 3 restarts, 12 changes of members and 6 elections on six hosts. It is **not** exhaustive.
Before seals and holds, 212,000 random walks of 31 million steps in all found no fork: `everything --walks 12000` from the seeds 0 to 5
million, and `--walks 20000` from 10 to 16 million, a million apart. It has its own walker, because Stateright 0.31's simulation
panicked when it rebuilt a path. The walks are a weak net: with a rule taken out, four runs of five had found no fork after 30 seconds.

## Taking each rule out

| Without this rule | This forks |
|---|---|
| An unproven start makes a survey; an invitation names an incarnation; the best log is copied | `lost-disk` |
| The vote in the highest term is spent | `lost-vote` |
| Frames of superseded incarnations are dropped; the asker's is saved before the answer | `twin` |
| An answer carries the register; superseded answers are discarded | `twin-then-wipe` |
| A promotion carries the register | `learner-invited-again` |
| Incarnations in the log join the register | `twin-invited` |
| A voter that is leaving is asked | `twin-beside-a-removed-voter` |
| Without a current majority, the other hosts are asked | `two-old-disks` |
| A blank disk is in doubt; so is one that is behind its marker | `two-wiped`; `two-behind-their-markers` |
| A witness puts a disk in doubt; until then that disk's answer is discarded | `two-witnessed` |
| A known loss stops the group | `damaged-beside-a-backup` |
| The marker is locked | `twin-on-a-copy` |
| An accepted loss supersedes the host's incarnation | `withdrawn-loss` |
| A group that may have lost a turn stops | `two-wiped` |
| A lost voter is in doubt | `lost-beside-a-wiped` |
| The log of a host that the group went on without is refused; it still counts as a doubt | `lost-host-returns`; `lost-but-running` |
| A seal keeps only committed turns; a cut-off is no turn | `seal` |
| A survey that no majority vouches for calls for a hold; it takes a new term; answers carry it; so do votes | `two-backups` |
| A seat that is ahead cuts the match off; the other seats are awaited | `two-backups` |
| Only a seat at the log's end confirms it | `backups-and-a-straggler` |
| A hold commits no turn by itself | `backups-beside-an-unsaved-turn` |
| Nothing is committed before the hold | `first-leader-stalls` |
| A term with no recorded commit proves nothing | `power-cut-before-the-hold` |
| A seat names its link | `backups-within-an-unsaved-turn` |
| A dropped replica leaves a tombstone; a later tombstone outdates a log | `moved-and-forgotten` |

Each of those is taken out alone, in `cargo test`. **Two rules prevent no fork that we could find or think of.** Without either, the
small scenarios still pass. So does `removal` without the first, and so do `two-losses`, `replacement` and `removal-beside-a-twin` without the second.

- **A tombstone spends an invitation.** A log that still names the host either ends before the tombstone, and is outdated by it, or
  holds the removal. Then a majority of its four voters, even with that host wrongly counted, meets every majority of the other three.
- **The leader forgets an asker's progress.** The asker copies a log that is at least as good as the leader's, so what it had
  acknowledged is either there again or can no longer be committed. The rule keeps the leader's picture true, and stays for that.

## What is not modelled

- The repair of damaged logs; when a doubt ends; ages, of which a witness simply knows the verdict; compaction and segments; founding a cell; a second twin.
- Results, the archive's answer to a held room, spectators and edges; the terms that a recovery skips; how a seal spreads. The simulator has those.
- Raft is a description of the `raft` crate, and not its code. An append carries the whole log. Entries are saved, and committed ones
  applied, at once. A pre-vote is one step.
- A request and its reply are one step, and acting on the replies is another. So faults fall between a vote and the victory, an
  acknowledgement and the commit, and any two answers, but no frame stays in the network.
- A register learns only from surveys and logs, and always knows a host's first incarnation. The server's learns more.
- Most large scenarios let one survey run at a time. Those with a power cut, and `replacement`, note no asker's incarnation, which only allows more behaviours.
- Progress is shown to be possible, and not to be certain. There is no symmetry reduction: a scenario names one host where any would do.
