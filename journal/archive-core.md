# The archive's decisions are in its core

## The problem

Whether a replay is lost was decided in `server/archive`, between mutexes and timeouts, by 102 methods of one type. The simulator links no server
crate, so no seed reached any of it. It had more open bugs than any other part, and four of those had no test, since each needs two events within
milliseconds of each other.

## The options

1. **Run the server's crate in the simulator,** on a paused Tokio runtime and a fake file system. That tests the most code. But the folder's I/O is on
   blocking threads, so no run would repeat. Not built.
2. **Put the `async` code in the core,** behind a trait for the store and the peers. The drivers would be shared too, but no other core looks like that,
   and the rules would still stand between awaits. Not built.
3. **State machines, with one driver in the server and one in the simulator.** Chosen.

A `Custodian` has an `Identity`, a `Monitor`, the feed's `Tracker` and `Gaps`, and the cell's clock. The server holds it behind one lock, where there were
five, and gives the store its standing before it unlocks. `Archive` is now `Custody`, `Finder`, `Feed`, `Ingest`, `Index`, `Repair` and `ReadBack`, each of which uses only
those before it. The move changed no rule and no byte. The fixes below came in a later commit.

The cost is that the order of calls is written twice. A mistake in the server's order is found only by the tests on real processes.

## The seeds

`--custody` runs the archive by itself. Its rounds take seconds and its patience a minute, so inside a seed that plays turns it would cost far more and
seldom get past its start. The hosts' logs are reduced to a register of ages and decisions. The drivers are `async` functions on an executor of 90 lines, so each answer can
be stale and a process can die at any await. A seed takes about 8 ms of one core, on a busy machine.

The oracle keeps a set of debts: a replay and a result for each archived match. A denial of one fails the run. An operator's command forgives only what no folder in service has by
then. A third of the seeds harm one disk or zone at a time, and must heal with no command. Whenever health passes, no debt may have a single copy.

Not simulated: damaged files, expiry, cut-offs, new and removed hosts, copies of a bucket, and format 1.

## What they found

No seed lost a match or gave a wrong answer with one fault. With two or more, where the archive must stop safely, they found [five wrong answers](bugs/archive-denied-after-two-faults.md).
They also reproduced [an emptied bucket's](bugs/emptied-bucket.md) two known issues, and [`health` passing early](bugs/health-passed-before-the-record-was-saved.md).

They found one more form of `archive-backup-unnoticed`, which stays: hosts that have lost their data directories cannot tell their own folders from backups of them.

## A sweep of 100,000 seeds

At `1ab0fb6f`, three of the seeds 900,000 to 999,999 denied an archived match. Each took at least three faults.

| Seed | What happened | Verdict |
|---|---|---|
| 909509 | Both holders of a match were restored and knew it, but the first vouched for the second | [Fixed](bugs/archive-denied-after-two-faults.md#two-more-in-100000-seeds) |
| 966163 | A silent host passed its last copies on between the feed's listing and its verdict | Fixed likewise |
| 939895 | One holder's loss was accepted. The other was restored, rightly waited for an operator, and then lost its data directory | `archive-backup-unnoticed` |

In the third, only that directory had a record of the restore. Had the match never been played and nothing been restored, the disks would say the same. Peers could remember a restore
that they have heard of, but that needs a new record, and would not help if the host never ran in between.

With the fixes, 99,999 of those seeds pass. 939895 still fails: the oracle sees a copy on the lost host's disk, and we did not widen its excuse. It excused 418 denials, both before and after.

An independent review found that `is_lost_unnoticeably` can excuse more than the known issue states:

- After an unnoticed restore, it does not ask that every copy be gone. None of the 40 denials that it excused in the first 10,000 seeds had a copy in the folder of a host that was not lost.
- It blames a restore for all that the backup lacks, even what that host never had, or has since been sent again.
- It looks for a witness at the time of the denial, when the registers may have merged. So a host that ignored a witness would be excused.

The written stories, and the seeds with one fault at a time, have no such excuse.

## Wrong guesses

- Three of the first failures were the model's. A backup kept the canary of the very second in which it was restored, `health` did not wait for hosts to hear each other, and a restart marker vouched for another disk.
- A test on real folders hung twice, and we suspected the new lock. It was the tests' own `fsync`, which had opened a pipe that another program had left in the temporary directory.
