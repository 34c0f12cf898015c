# Recorded membership: who is who is written down

**Problem.** An independent review forked matches on real processes in three ways, and found two more in which matches waited
beside an intact majority.

| What happened | What recovery had inferred |
|---|---|
| A group moved from hosts 1, 2, 3 to 4, 5, 6. After a power cut the first three booted first, copied host 2's stale log and elected a leader. 52 of 80 turns differed. | That a host is a member because a recovering replica says so |
| A host was restarted on another machine, and the old one woke. One partition gave two majorities, and 91 turns differed. | That whoever has an id is that host |
| A host moved to another directory and back. A peer had answered it before saving that it had moved, and 80 turns were written anew. | That a peer which has heard something will remember it |
| A directory from another cluster joined, and its key group won. | That whoever connects is in this cell |
| After three clean stops, or in a group made with two copies, two intact hosts waited for the third. | That a host which holds nothing may have forgotten something |

Each earlier bug of this kind had been given a mechanism of its own: anchors, stand-ins, goodbyes, stamped invitations, a list of
abandoned terms. The review's trial patch for the first row was one more.

## Options

| Option | Why not, or why |
|---|---|
| Patch each finding | The five have one cause, and the list of special cases was what nobody could check by reading. |
| Replace every unproven replica through Raft, under a new id, as CockroachDB does with a wiped store | It needs a majority, and after a power cut no replica is proven. The survey would be needed anyway, so there would be two mechanisms. |
| Keep each group's members in etcd, or in the key group | A restart would wait for another service, or another group, to have a leader. |
| Gossip every group's latest members to every host | It makes a stale log easy to spot, but a wiped host still knows nothing, and each replacement would write to sixteen disks. |
| **Keep the survey, and record the four facts that it needs** | Chosen. [The architecture](../docs/internals/recovery.md) has the rules. |

Only the last was built. The others fail on what they can recover from, and not on a figure.

## Why the rules are enough

Anything committed is on two voters. A change of members is committed like any entry, so if a group has moved on from some log,
two of that log's voters once knew it. Each of them now shows a later log, or a tombstone, or nothing at all. One may be an old
disk, but the other gives the move away, unless it shows nothing. **So "nothing" is never evidence.** A voter that shows nothing
makes the survey ask every host, and the group's real members are among those.

That rule alone stops the first fork. Tombstones are for when it cannot: the former members may not know the hosts that were added
later, or an operator may have accepted the loss of those. The group is then reported as lost, and does not quietly start again.

The one exception is an invitation. It names an incarnation, and an incarnation forgets nothing. So if that very incarnation has neither
the log nor a tombstone, it has never held the replica, and counts as the empty, honest follower that Raft expects. That is how
the third host of a two-copy group joins without its founder, and it replaced both the stamp and the list of abandoned terms.

A new incarnation needs an answer from every host that could be elected, and each answers only after saving it. From then on the old process can find
no member that listens to it. Whether it also *stops* is a matter of addresses and not of safety, and is left to
[the layer that has the connections](identity.md).

## Where we depart from the textbook

- **Raft's ids are still hosts' ids.** The replica's number is in its invitation, and is the position of that entry, so nobody has
  to hand numbers out. A host that is invited again copies a log that holds its new invitation, and so knows more than its former
  replica ever promised.
- **Any member can deliver an invitation.** Only a founder or a leader writes one, but a leader cannot be elected in a two-copy
  group that has lost a host until the third has joined.
- **A wiped member takes up its old place,** after asking everyone. A new number would need a majority, and it may be half of that.
- **A cell founds itself if all its hosts are up.** `init` is needed only when one is absent, so `dev`, the tests and the usual first day
  have no extra step. Unanimity is what makes that safe: a majority of wiped and new hosts looks exactly like a new cell.

## What it costs

- **Goodbyes are gone,** so a host that is rebooted beside a dead one waits, as it does after a power cut. They covered that one case, took
  about 300 lines, and were the reason why a SIGTERM could be worse than a SIGKILL. A dead host that has been replaced holds nobody up.
- A host with a full disk cannot save an incarnation, so it holds up a peer's reboot as a dead host does.
- A new cell that lacks a host takes no match before `init`. It used to take those without a key.
- Each frame between hosts is about 18 bytes longer.

Recovery, founding and the restart proof went from 2,282 lines to 2,195, or from 1,987 to 1,812 without their tests. That is less than we
hoped. Repair is unchanged and is 400 of those lines. The part that has to be believed is the 118 lines of `survey.rs`, which the
[model checker](model-checking.md) runs.

## Wrong guesses

- **We meant a superseded process to stop in the core.** But a wiped host is superseded at every start, since it has forgotten its number,
  and so is a healthy one when a peer brings news of a short-lived earlier start. The core now takes a higher number and recovers
  again, which is always safe.
- **The founder adopted its own founding as soon as that was on disk.** An old script cut it off at that moment and accepted its loss. The
  others founded the cell again, and the founder was a foreigner for ever. It now only proposes, and adopts the founding when a peer sends it back.
- **A tombstone that is newer than every log proved a loss.** It may only be newer than the answers. It counts once a second survey
  has seen it.
- **A removal was final once it was committed.** An idle group never saved that commit, so after a power cut it waited for the dead host that
  it had replaced. The old code had this bug too, and the simulator had always called an operator there.
- **`init` went to every host, like other orders.** Two hosts with a cut link between them would each have founded a cell.

## What an independent review then found

A reviewer who had written none of this tried to fork a match, and did. The [model](model-checking.md) found two more forks.

| Finding | Cause | Cure |
|---|---|---|
| A follower whose segment writes hung was elected by a replica that had been replaced. 41 of 241 turns differed, with no disk harmed. | We told the `raft` crate that every committed entry was applied, which switched off its guards on changes of members. The bug was as old as the project. | The crate is told the truth, a leader asserts that its members are at most one change old, and the simulator stalls segment writes. With the bug planted, 65 of 1,000 `--churn` seeds fail. |
| Three hosts with a flipped bit in their list of peers gave a 404 for a live match, and replaced the key group. | "Every host of the cell" was still read from a cache. | Every host that the register names counts, until it is removed. |
| A proposal that came late replaced the key group that was in use. | Two proposals of one generation were ranked by chance. | The one whose founder knew more of the operator's decisions wins, which is always the later. |
| A dead learner held up three intact voters. | Surveys asked learners. | They no longer do. |
| While a lost host is still a voter, every reboot begins another era, and so waits for the archive. | A log does not record which losses its era covers. | None. It costs time in a cell that has no spare host, and is a stated limit. |

Our first simulated stall caught nothing in 1,000 seeds, because the fork also needs a partition at the right place. Only the assertion
made it a test. The sweep's profile had assertions switched off, and now has them on.

## What the simulator does now

- One seed in eleven has 6 to 16 hosts. `--churn` always does: it drives a group from host to host, and then brings on staggered outages,
  old backups, second processes, old and foreign directories, and a stray `init`. Most of those are among the ordinary faults too.
- **A census reads the disks** to decide when another may be harmed, and when an operator may act. The hosts' overviews could not show a
  replica that was missing altogether, which caused three of the five failures of the last sweep.
- The excuses that the review called harmful are gone. Replicas are replaced while disks are damaged. A new cell's first moments are not
  spared. A recovering host calls no operator, and a replaced replica must be dropped. A cell of five or more may have two hosts out for good,
  and other faults go on beside a link that is cut for good.
- **What is still spared.** No group has two members out for good. An operator mends a cut link if a host at one end of it is not current.
  A foreign directory is not put into a cell that has a blank host, which would join it. For a host that has had a second process, only
  the outcomes of elections are checked, and not each vote. While a replica is being replaced, damage leaves two copies of a segment
  and not one. An operator switches off a founder whose disk is full, and a machine has only one lasting fault.
- **The drawn seeds say nothing about twins.** With the check of incarnations taken out, none of 1,000 `--churn` seeds fails. A scripted
  partition, a story and the model do catch that.
