# Checking our additions to Raft with a model

## The problem

Raft is proven for disks that forget nothing, and for one process to each member. We promise more, and an independent review forked
matches in three ways that the simulator's seeds had missed. So [`crates/testing/model`](../crates/testing/model) describes one group
in a cell of six hosts, and Stateright tries every order of its steps. A *fork* is two different entries committed at one index, or a
leader that lacks an entry which was committed by its term. A replica that has begun another era after an accepted loss, and has no entry of it yet, may
still hold entries that the order gave up, since its log ranks below that of any era which has replaced them.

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
blank, behind their markers or known by a witness to be old. The scenario `backups-of-a-smaller-cell` keeps on record the fork that is left.

## The searches

A scenario plays a fixed opening, and then allows a few elections, proposals and faults, with any number of messages. Each search below
visited every state within those bounds, found no fork, and found a state in which an entry is committed after the last fault.
[`scenarios.rs`](../crates/testing/model/src/scenarios.rs) says which hosts may do what. A *loss* is a wipe or a rollback.

| Scenario | After the opening | States | Seconds |
|---|---|--:|--:|
| `two-wiped`, `two-behind-their-markers`, `two-witnessed` | 2 disks that forget, 1 turn, 1 election | 68,005 for the first | 0.6 |
| `damaged-beside-a-backup` | A lost last entry, an unnoticed backup, 1 election | 14,839 | 0.2 |
| `twin-on-a-copy` | A twin on the same machine, 1 turn, 1 election | 9,160 | 0.1 |
| `withdrawn-loss` | A host that was accepted as lost returns; 1 wipe, 1 turn, 1 election | 162,090 | 1.2 |
| `two-accepted-losses` | Two sides have gone on without each other; a power cut, 1 election | 5,935 | 0.1 |
| `loss-on-a-fast-clock` | The same, and the first order is dated in the future | 4,239 | 0.1 |
| `later-order-needs-no-era` | The later side is a majority that has forgotten nothing; a power cut, 1 election | 23,761 | 0.2 |
| `early-return` | A host that was accepted as lost returns before the new era has a leader; 2 elections | 34,086 | 0.3 |
| `early-return-of-other-voters` | Two such hosts, which are a majority of their own log's voters; 2 elections | 164,798 | 1.4 |
| `two-old-disks` | Two former members on backups, 1 turn, 1 election | 371 | 0.1 |
| `lost-disk` | 1 loss, 1 turn, 1 election | 37,521 | 0.2 |
| `lost-vote` | 1 wipe, 2 elections | 10,809 | 0.1 |
| `two-copies` | 1 wipe, reboot or abandoned founding, 2 elections | 86,596 | 0.5 |
| `twin` | A twin's survey, 1 proven restart, 1 turn, 1 election | 141,708 | 1.0 |
| `twin-then-wipe` | 1 wipe, 1 turn, 1 election | 84,237 | 0.6 |
| `twin-beside-a-learner` | The end of a twin's survey, 1 turn, 1 election | 16,387 | 0.1 |
| `learner-invited-again` | 1 turn, 1 election | 6,302 | 0.1 |
| `twin-beside-a-removed-voter` | A twin's survey, 2 elections | 28,426 | 0.2 |
| `twin-invited` | 1 turn, 1 election | 5,197 | 0.1 |
| `moved-and-wiped` | Six hosts boot in any order, two of them wiped; 1 election | 17,336 | 0.8 |
| `moved-and-forgotten` | The roster lacks the new hosts; 1 restart, 1 turn, 1 election | 2,513 | 0.1 |
| `two-losses` | 2 losses, 1 turn, 1 election | 332,403 | 1.7 |
| `two-copies-with-faults` | 1 abandoned founding, 1 restart or wipe, 2 elections | 2,557,697 | 14.5 |
| `power-cut` | 1 power cut, 1 loss, 1 turn, 1 election | 514,127 | 3.8 |
| `twins-take-turns` | 1 twin, 1 start-over, 1 turn, 1 election | 776,641 | 6.4 |
| `replacement` | An invitation, a promotion, 1 loss, 1 election | 1,282,407 | 9.2 |
| `removal` | A removal, 1 dismissal, 1 loss, 1 election | 7,413,086 | 62.9 |
| `replacement-beside-a-twin` | 1 twin, an invitation, a promotion, 1 election | 628,003 | 9.2 |
| `promotion-beside-a-twin` | A twin's survey, a promotion, a removal, 1 election | 914,197 | 10.0 |
| `removal-beside-a-twin` | 1 twin, a removal, 2 elections | 341,268 | 2.8 |
| `moved-then-power-cut` | Six hosts boot in any order; 1 loss, 1 election | 1,120,514 | 25.4 |

Those down to `moved-and-forgotten` are in `cargo test`. The rest ran on two. Only the `moved` scenarios involve all six hosts.
A whole replacement by any leader, beside a loss or a twin and an election, did not finish in 200 seconds on three threads, so it is
split into its parts.

`everything` allows a twin, 2 losses, 3 restarts, 12 changes of members and 6 elections on six hosts. It is **not** exhaustive.
On the final rules, 212,000 random walks of 31 million steps in all found no fork: `everything --walks 12000` from the seeds 0 to 5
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
| An era is dated by its order | `two-accepted-losses` |
| A rival log stops the group | `loss-on-a-fast-clock` |
| An order that begins no era is written into the log | `later-order-needs-no-era` |
| A log that differs from those of an era with no entries begins another | `early-return` |
| It first waits, if that era is about to elect a leader among other voters | `early-return-of-other-voters` |
| A dropped replica leaves a tombstone; a later tombstone outdates a log | `moved-and-forgotten` |

Each of those is taken out alone, in `cargo test`. **Two rules prevent no fork that we could find or think of.** Without either, the
small scenarios still pass. So does `removal` without the first, and so do `two-losses`, `replacement` and `removal-beside-a-twin` without the second.

- **A tombstone spends an invitation.** A log that still names the host either ends before the tombstone, and is outdated by it, or
  holds the removal. Then a majority of its four voters, even with that host wrongly counted, meets every majority of the other three.
  The rule stays for the tombstones of an earlier era, which outdate nothing. No scenario has both.
- **The leader forgets an asker's progress.** The asker copies a log that is at least as good as the leader's, so what it had
  acknowledged is either there again or can no longer be committed. The rule keeps the leader's picture true, and stays for that.

## What is not modelled

- The repair of damaged logs, and `accept-damage`; when a doubt ends; ages, of which a witness simply knows the verdict; compaction and segments; founding a cell; a second twin.
- Of the signs of a wrong clock, only a date that has yet to come has a scenario.
- Raft is a description of the `raft` crate, and not its code. An append carries the whole log. Entries are saved, and committed ones
  applied, at once. A pre-vote is one step.
- A request and its reply are one step, and acting on the replies is another. So faults fall between a vote and the victory, an
  acknowledgement and the commit, and any two answers, but no frame stays in the network.
- A register learns only from surveys and logs, and always knows a host's first incarnation. The server's learns more.
- Most large scenarios let one survey run at a time. Those with a power cut, and `replacement`, note no asker's incarnation, which only allows more behaviours.
- Progress is shown to be possible, and not to be certain. There is no symmetry reduction: a scenario names one host where any would do.
