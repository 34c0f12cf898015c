# Safe restart: proving that a disk is current

*Partly overtaken. The marker remains. Goodbyes are gone, and incarnations are now ordered: see [recorded-membership.md](recorded-membership.md).*

**Problem.** No start trusted its disk ([recovery.md](recovery.md)), so a restarted replica needed an
answer from both of the others. An independent review killed one of three hosts and restarted a second
with SIGTERM, its disk intact. No turn came in the 70 s watched. `accept-loss` resumed play, but was held
in memory, so the next restart froze the matches again. With two of five hosts gone it did nothing.

A disk is **current** if it holds everything that its host ever promised: each vote, and each entry that
it acknowledged. A replica with a current disk is an ordinary Raft node that was away for a while. The
task is to prove that a disk is current, without ever taking an old one for it.

## Options

| Option | Covers | Verdict |
|---|---|---|
| A clean-shutdown flag on the disk | SIGTERM | Unsafe. A backup of a stopped host has the flag too. |
| The inode numbers or change times of the files | Restores by copying | Unsafe. A volume snapshot restores those too. |
| A marker in the machine's memory | SIGTERM, SIGKILL, panic, out of memory | Built. |
| A goodbye in a peer's memory | A clean reboot | Built. |
| A counter in a TPM, or a fourth machine as witness | Power cuts too | It would be in the path of every sync. Not built. |

The two that were built cover different cases, so neither is a loser. After a real power cut neither
applies, and nothing can: that disk and an old one look the same from everywhere that is left.

The change to recovery itself is one line: a replica that is proven current counts itself towards the
majority that it waits for. It still surveys its peers, copies a better log, and gives up its vote.

## The marker

Each batch of the log ends with a stamp: the run's random id and the batch's number. After each sync, and
before the core hears of it, the log thread writes the same stamp to a file on a tmpfs, with the kernel's
boot id. At a start, the disk is current if its log holds the marker's stamp.

**Why an old disk cannot pass.** A host promises nothing until the batch with that promise is reported
as logged, and the marker is stored before that report. So every promise is in a batch at or before the
marker. A log that holds the marker's stamp, with no gap since a replica's checkpoint, holds all of that
replica's promises. A backup cannot bring its own marker, since the marker is not in the data directory.

| Attack | What happens |
|---|---|
| A byte-for-byte older copy, restored while the machine stays up | It lacks the marker's stamp. |
| A copy taken while the host ran | It lacks the stamp, or has a gap, or else it is in fact current. |
| The process dies between a sync and storing the marker | The disk is ahead of the marker, and passes. Nothing was promised from that batch. |
| That unpromised batch comes back later, in a copy | The next run has stamps of its own, which the copy lacks. |
| Files from two histories, copied over each other | The stamps do not follow one another, which counts as a gap. |
| A flipped bit | A gap voids the proof for every replica that was not written out again after it. |
| A forgotten vote | Votes are in the log like entries, so a disk without the vote lacks the stamp. |
| An old disk, started twice | See below. |
| A copy on another machine | It has no marker, so it waits. [Under another path](bugs/a-backup-in-a-new-directory-had-no-marker.md) it meets the same marker as the original. |
| The original, after that copy has run | See below. |
| The marker cannot be written | It is emptied, and the host goes on without one. |

**An old disk, started twice.** At its first start it fails, and waits. But it writes batches while it
waits, so at its second start the marker matches. The marker therefore proves only that the disk is as
the last run left it. Whether each replica was current *in* that run is a flag in the log. The flag is
set when a replica completes recovery, and cleared, in the first batch, by any start without a proof.

**The original, after a copy has run.** The old path or machine still has a disk and a marker that
match. No local check can tell, so the peers do. A start without a proof begins a new *incarnation*, with
a random id, and a start with one inherits the id. The copy had to survey both peers before it took
part, so both have saved its incarnation. When the original then claims the older one, they refuse it.
This is the one case that rests on more than the marker: the peer must have kept that note, or have
heard from the copy again since.

## The goodbye

A reboot clears the marker. So a host that stops cleanly first stops taking part, then asks a peer, its
*witness*, for a random receipt, and writes the receipt to its log. The witness keeps it in memory. At
the next start the witness shows it to the first incarnation that asks, and to no other.

**Why an old disk cannot pass.** A disk with the receipt holds everything up to the goodbye. It is old
only if a later run has promised more. No later run can take part without asking the witness, which uses
the receipt up:

- A run without a proof needs both of the others, and the witness is one of them.
- A run with a matching marker has the witness's name on its disk, and is made to ask it too. The name
  is saved before the receipt is asked for, so no disk that matches the marker can lack it.
- If the group's members have changed, a run could recover from other hosts. So the receipt counts only
  while the witness's log has no change of members that the disk does not know to be committed.

**Wrong guesses.** All four were found by reasoning, before any run.

- The review's sketch gives the goodbye to whoever survives, since "every later life must survey the
  survivor". That stops being true once a restart can go on with one peer. If both peers had a goodbye,
  B could resume with A, save turns while C is cut off, and later show C an old disk. So there is one witness.
- For the same reason the marker must not excuse asking the witness. That makes a goodbye a liability: if
  the witness dies during the restart, a matching marker is no use. So a goodbye is said only for a group
  that has already lost a voter, whose witness is needed anyway.
- At first the stopping host was to draw the receipt. A goodbye delayed until after the next start
  would then have vouched for an old disk. The witness draws it, so a late one is on no disk.
- The first version compared the two logs' voters. They can change and change back.

## Decisions that outlast restarts

`give-up` and `accept-loss` are needed when groups have no majority, so they cannot be kept in one. Each
host saves them in its log and sends them to its peers, and for each host the higher version wins.
Hearing from a lost host withdraws its loss. A peer sends its decisions ahead of each answer to a survey,
so an old disk cannot act on a loss that the peer knows to be withdrawn.

**A lost majority.** The survivors go back into recovery. The one with the best log appends the change of
members in a new era and commits it by itself. Going on with one voter until a learner caught up would be
simpler, but would deliver turns from one disk. So the forced change adds a spare at once, and with no
spare the group waits for one. The first version still let the survivor seal and relay the end of its
log, which only it might hold; the simulator's check of P1 failed on that in the fifth run of the script.

**A lost directory.** When every host is either heard or accepted as lost, and none has held the
directory for 5 s, its idempotency keys exist nowhere. The cell records that and founds a new one.

## How it was shown

- The review's four experiments, on real processes. Beside a dead host, two SIGTERM restarts cost 0.65
  and 0.79 s, where the first had cost the 70 s watched. With two of five hosts lost, 0 of 30 matches
  stand still after `accept-loss`, where 13 did. A given-up host gets no replica after a rolling restart.
  A cell whose directory was wiped takes keyed creates again when first asked, 10 s later.
- `ironfield league workloads/restarts.toml`: 300 matches and 1,456 players, one host dead, two kills and
  two SIGTERMs of the others. All 232,576 inputs were delivered, and the history broke no promise.
- Eight planted bugs, each of which removes one step of the argument or of the saving of decisions, are
  each caught by a test (`crates/testing/sim/planted/bugs.toml`).
- The simulator now calls `accept-loss` only where the guarantees allow, judged from the faults alone.
  That found a bug at once, in 3 of the first 8,000 seeds of `--restarts`. A group was founded with a dead
  host as its third voter, the second missed its invitation, and the founder restarted. The founder then
  waited for the dead host for ever. It now abandons such a group, as it would have without the restart.

## What is left

- A power cut or a kernel crash of a second host, beside a dead one, needs `accept-loss`, once.
- So does a reboot if the first host dies only after the goodbye would have been said, or if the witness
  restarts during it. The witness could save its receipts, but would have to sync before each answer.
- A virtual machine that is restored *with its memory* brings its marker back. That is also a running
  process that has gone back in time, which no version of Ironfield survives.
- Each unproven start beside an accepted loss begins an era, and segment numbers have room for 255.
