# Repair: damage on several disks at once

*Partly overtaken. Eras are gone, and a group that may have lost a turn now stops: see [seal.md](seal.md) and [hold.md](hold.md).*

**Problem.** An independent review killed all three hosts, flipped one bit at a different place in each
log, and started them. Each replica cut its log at the hole, the longest stump won the election, and 38
to 131 turns that players already had were written anew (P2). No turn had lost more than one of its three
copies. Recovery had treated a damaged disk as an old one, which is safe only while some other disk is
whole. The simulator had missed it because it never damaged a second disk before the first was mended.

## Options

| Option | Why not, or why |
|---|---|
| Stop whenever two replicas report a hole | Safe, but three flipped bits would need an operator, who could only accept a loss that had not happened. |
| Correct single flipped bits from the checksum, or add parity | Cures that experiment, but not a lost sector or file. |
| Copy log frames between hosts, as TigerBeetle copies blocks | Our hosts' logs are not the same bytes: each mixes its own groups in its own order. |
| Let a Raft leader with holes fetch entries, as in the paper | The `raft` crate cannot hold a log with holes, and P19 forbids a vote before the repair. |
| **Assemble a whole log from every disk, before there is a Raft node** | Chosen. |

Only the last was built, since the others fail on what they can repair and not on a figure. The ideas are
those of *Protocol-Aware Recovery for Consensus-Based Storage* (Alagappan et al., FAST 2018).

## Entries are useful by themselves

Each record now names the position before its entries. A term and an index identify one entry and its
whole history, so entries from any disks can be chained back to any checkpoint, and the result is a log
that some leader once had. An entry that was later overwritten chains to nothing newer, and drops out.

The pieces are written out again at every start, beside the intact part of the log, and stay until the
replica has a whole log. So neither trimming nor a crash in the middle of a repair destroys one.

## Knowing what was lost

A hole says nothing about which groups had records in it. Without that, an idle group would be in doubt
on all three hosts after three flipped bits. So each group's *extent* (term, last position and commit
index) is stored apart from its entries.

| What is damaged | What still tells |
|---|---|
| Any records of a frame | Its summary, in the next frame. |
| The newest frame | A receipt: an empty frame with that summary, written after the sync. |
| A frame and its summary, or a file or its name | The group's next record, or the inventory that follows within a second. |
| The newest file, missing | The `ceiling` file. How much it held is then unknown. |
| A checkpoint or a vote | The same summaries. Any replica's checkpoint will do. |
| The `floor` or `ceiling` file | Nothing is needed: no batch is lost. |

The receipt is what tells damage from a torn write. It is not synced, and the next frame overwrites it,
so it costs one more `pwrite` for each sync and no waiting. That cost has not been measured. A power cut
may take the receipt, and damage to that very frame then looks like a tear. The paper shows that this
last case cannot be decided from one disk. It waits there; we do not, because a power cut of all hosts
tears the same entry on all of them, and must not need an operator.

## When to stop

After assembling, some replica may still have come further than the best log. The group waits if a
commit index shows that a missing entry was committed, or if two members may have held one. Otherwise
the entry was on one disk at most, no client saw it, and it is dropped. A waiting group looks again
every 5 s. `accept-damage` starts a new era, as `accept-loss` does, and claims from older eras are void.

## Segments

All replicas cut the same bytes, so two damaged copies differ exactly where one of them is wrong. For each
checksummed piece, the store tries the combinations of up to eight differing places. Replacing whole
pieces would have been simpler, but in a group with one match nearly the whole file is one piece, and
three flips would hit it in all three copies. A segment that three rounds of exchange do not mend is
reported, for those matches whose own block cannot be read.

## What the simulator found in the first versions

`--damage` stops all hosts and damages all disks, again and again, often in the middle of a repair. In
three seeds of four it spares one copy of each piece and demands every promise. In the fourth it does not,
and demands only that nothing forks and that the loss is reported.

- **A replica that had lost its checkpoint did not know the members**, asked only the hosts that were up,
  and declared the log lost (20 of 2,098 ordinary seeds). It now waits for every host.
- **Counting an empty replica as one that may have held the entry was a wrong guess.** It looked safer, but
  a member that has yet to join is empty too, so one damaged disk stopped young groups (5 of 2,500 seeds).
  An empty disk is now believed, like a rolled-back one, unless a commit index contradicts it.
- **A host could forget a whole group.** A start rewrites every group in one batch, and the old files then
  go. Losing that batch and the next left a host that knew of a hole, yet said that it held nothing. It now
  says that it cannot tell, until the cell has settled. Of the first 13 failures in 5,740 seeds, that cured 12.
  A later seed showed that the host dropped this doubt once it had assembled a log. It now keeps it.
- **The thirteenth was the test's fault.** It erased every trace of a group from all three disks, which is
  the same as wiping them, and expected the loss to be reported. It now leaves summaries on all disks but two.
- **A learner's doubt stopped a group with two intact voters** (seed 2702137799 when it was run). A host that
  had been damaged long before, in a cell that had not settled since, was added as a learner and could not tell
  whether it had held the group. With one damaged voter, that made two possible holders. A learner's doubt is
  now set aside if a majority of the voters have undamaged logs. Ignoring learners altogether would be
  simpler, but without that majority the learner's promotion may be in the part that is lost.

## Results

With one round of flips, `scripts/flip-bits` kept every promise for seeds 1 to 20. But in none of those
runs did all three flips hit one group, so no log had to be assembled. The workload now has three rounds.

| Seeds | Rounds | Outcome |
|---|---|---|
| 1 to 20 | 1 | Every promise held in all 20. |
| 101 to 120 | 3 | Every promise held in 18. Seeds 103 and 118 gave no verdict: the machine's disk filled. |
| 103 and 118 again | 3 | Nothing lost, and both resumed. Both broke P10 six seconds before the first fault. |

These were debug builds with 40 matches, on a 32-core machine that other work kept at a load of 70 to 130.

One `--damage` seed, 6001722 when it was run, flagged a divergence late (P17) while its segments were being
mended. The guarantees admit that limit. The seed was not traced further.

`cargo mutants` was run over `damage.rs`, `log.rs`, `wal.rs` and `restored.rs`. Tests were added for what
survived, and two harmless changes of a comparison remain. In `repair.rs`, 14 of 61 survived its unit tests
and stories. A test was added for nine of them. The other five change a comparison or the pace of asking,
and were not tried against the simulator. It has **not** been run over `recovery.rs`. This runs both in full:

    cargo mutants -f crates/core/host/src/recovery.rs -f crates/core/host/src/recovery/repair.rs \
        --test-package ironfield-core-host --test-package ironfield-sim

## Left as it is

- The matches of a group share its entries, so a lost entry stops all of them.
- Accepting a lost entry drops all that follows it, though those entries may be intact.
- A late joiner who needs a lost segment is not told why it gets no turns.
