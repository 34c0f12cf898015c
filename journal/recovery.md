# Recovery: no start trusts its disk

*Partly overtaken. Who must answer a survey, and how a replica joins a group, have since changed: see [recorded-membership.md](recorded-membership.md).*

**Problem.** Raft assumes that a replica remembers what it acknowledged and whom it voted for. A wiped
disk breaks that visibly, and a disk restored from ten seconds ago breaks it invisibly: every checksum
holds. With the `raft` crate, a replica that comes back short panics on its first heartbeat, or helps a
lagging peer win and so replaces turns that players already have (P2, P19).

## Options

| Option | Why not, or why |
|---|---|
| Trust a disk whose checksums hold; rejoin under a new id if not | Cannot see a rollback. |
| Run the Raft node, and filter its votes until it has caught up | The filter must be right for each message type, and for each one the crate adds. A power cut of all has no leader to catch up from, so it needs a second mechanism. |
| Vote as if it held the best log heard of, without copying it | Safe, and needs no copy. But the promise says that it does not vote until it has caught up, and that is easier to check than an equivalent. |
| **Ask the others, copy the best log, and only then make a Raft node** | Chosen. |

Only the last was built: the others fail on correctness or on the promise's wording, not on a figure.

`Replica` is either `Recovering`, which has no Raft node, or `Active`. A recovering replica sends a
survey with a fresh nonce and waits for a majority *without itself*. With three replicas that is both of
the others, so "caught up from a confirmed leader" and "heard from everyone after a power cut" turn out
to be one rule. It takes the most up-to-date log among the answers, the segments that log names, and the
highest term, and spends its vote in that term on itself.

Why that is enough: anything it acknowledged came from a leader, and any vote it gave went to a
candidate, and both are among those who answer after its old life has ended.

## What the one rule bought

- **Founding needs no message.** The founder writes a log of one entry and asks for votes. The other two
  know nothing of the group, so they recover it. Group ids are random, so none is founded twice. (An
  invitation was added later, so that two hosts can found a group: see [placement.md](placement.md).)
- **Replacement** is the same: a new learner is a replica with an empty disk.
- **Raft's snapshots are unused.** A follower that has fallen behind the leader's log borrows it. It has
  been running all along, so it skips the survey, and a dead third replica does not hold it up.
- **The log on disk needs no cleverness.** Damage makes a group's records stop early, which is an old
  disk, which is the usual case. (This was wrong once all three disks were damaged: see [repair.md](repair.md).)

## What it costs

- With one replica gone for good, restarting a second stopped the group, though plain Raft would go on.
  That is now so only after a power cut: [safe-restart.md](safe-restart.md) has the proofs that a disk
  is current. The host logs whom it waits for, `ironfield admin` shows it, and an operator can accept the loss.
- A restart copies up to 30 s of log for each group, even when it lacks one entry. Three copies run at
  once, on their own connection. Sending only the missing entries would save about a megabyte a group.

## Traps found on the way

- A replica with a very old disk may remember members that have since been replaced. If they had deleted
  their copies, it would take its own for the best. So it also waits for every live host of the cell,
  and a replaced replica keeps its copy until the leader says that every member knows of the change.
- The order of a replacement is: add a learner, promote it, remove the dead voter. It began as remove,
  then promote, to avoid four voters, whose majority is all three survivors. But that passes through
  two voters, and the simulator lost one of them there: the group then stayed down even after the host
  that had been given up came back. Four voters now last for one commit.
- The best log's segments may be damaged, and another replica's entries be the only source of them. So a
  borrower keeps its own entries where they reach the lender's checkpoint, and waits for a missing segment
  until every peer has said that it has none (`journal/simulator.md`, bugs 4, 18 and 21).
- The leader must forget a recovering follower's progress, or it never sends the entries again.

## Found by reading, not by the simulator

Each was shown by a story in `crates/core/host/tests/stories` that failed first.

- **A host that came back after `accept-loss`** copied the others' log but kept its own segments. The
  group had meanwhile cut other turns under the same numbers, so this host would have served those.
  Segment files could have carried a digest, but then every recovery would read them all. Instead a
  group that goes on without a host that it needed enters a new *era*: its term jumps to the next
  multiple of 2^20, and a segment is named after its term.
- **A group founded within 450 ms of a member's death** could elect nobody, and kept its second
  member "recovering", and so not ready, until the dead host returned. Its founder now drops it after 10 s.
- **A disk below its reserve stopped trimming its log**, because idle groups' checkpoints were not
  renewed while the disk counted as failing. The log would have eaten the reserve.
