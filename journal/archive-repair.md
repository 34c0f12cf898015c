# Keeping three copies in archive folders

**The problem.** An independent review lost an archived replay with one fault at a time. It restored each
host in turn from an old backup, waited for `admin health` to pass, and saw the copies go 3, 2, 1, 0.

The design then was a random mark in each folder, and a repair whenever the set of marks changed. The
wrong guess was that a folder is either intact or empty. A backup contains the mark, so an old folder
passed as current. Three more holes turned up beside it:

- Health failed only once a repair had begun, 4 to 5 s after a start. It should fail until it knows.
- A rotten file was passed over and never replaced. JSON objects had no checksum at all, so a changed
  digit in a result would have been served and copied.
- One host with a fast clock expired replays, in its own folder or in the cell's bucket.

## When to compare

Nothing on a disk can show that the disk is current, so a host draws a random *epoch* in memory at each
start. Every host compares its folder with the others' whenever the set of epochs changes. A host reports
a problem until each host has finished a comparison against its epoch. That is what makes health fail
from the first moment: an old or empty folder cannot know what it lacks, and only the others can say.

Two cases involve no start. A folder that is replaced under a running host is caught by a canary file,
which the host rewrites every second. A single file that vanishes is caught by a comparison after each
pass of the scrub. That one looks twice, 2 s apart, so that an object which is just being stored does not
make health flicker.

## How to compare

Only the last option was built; the others were rejected by reasoning.

| Option | Trouble |
|---|---|
| Ask about each name, as before | One `stat` on every host for each object. Paced at 2,500 a second, a million take 400 s. |
| Fixed owners by hash, and a standing Merkle tree | A new host moves data and needs deletions. The tree is wrong once anything else touches the folder. |
| An index beside the files | It rolls back with them, and says nothing of what is really there. |
| **List a partition, and exchange digests of its buckets** | Every start costs one listing of every folder. |

Measured on three hosts with 1,000,000 replays each, in 100 groups. These are debug builds, with the
directories in the page cache, on a machine with three times more work than cores. The replays were hard
links to one small file in each group, so the figures are those of comparing and not of copying.

| | Until health passes, three runs | CPU on each host | Peak memory |
|---|---|---|---|
| One host restarts | 8.7, 7.9, 13.5 s | 3.0 to 3.2 s | 38 MiB |
| It restarts without 2,000 replays | 11.2, 27.4, 5.7 s | 3.3 to 6.1 s | 50 MiB |

The 27.4 s run met a full disk. Three of the seconds are the scrub's sample, described next. Memory grows
with the largest partition and not with the archive. A cold disk was not measured.

## Rot

The scrub reads everything in a random order and replaces what fails its checksum. Should health wait for
a whole pass after a start? That takes hours on a large folder, and would make a rolling upgrade take
days. It waits for 3 s of it instead, which finds a folder that is largely rotten. One rotten file can stay
unseen until the pass reaches it, and it is lost only if all three copies rot within that time.

A damaged file is never deleted, since it may be the best that is left. If no host has a sound copy,
health says so until an operator restores or deletes it.

## Clocks

A fast clock makes everything look old. Its sibling is a slow clock, which dates a new file in the past,
and repair would then spread that date. So the probes that carry epochs also carry each host's time, and
both dating and expiry use the median over machines. With two readings, expiry takes the earlier and
dating the later. With one, a host that has just started neither expires nor dates anything. Refusing to
expire unless all clocks agree would have let one wrong clock fill every disk.

## What is left

- Surplus copies are never removed, so a host that returns after a minute leaves some objects with four.
- A bucket is trusted. Damage in one is found when it is read, and cannot be repaired.
- While a dead host is still a member, the others cannot finish a comparison for the first minute.

## Zones

An independent review lost one zone of three, and with it a third of the feed, while `health` passed. Copies were counted by machine
alone. The wrong guess was that the archive inherits its spread from the replicas. A batch of the feed has no replicas, so it went to the
lowest-numbered hosts, and repair chose by a hash, which undid the spread of replays as disks were replaced.

Writes and repair now choose by one rule, in `crates/core/archive/src/spread.rs`. The options were weighed by reasoning:

| Question | Chosen | Rejected |
|---|---|---|
| How many zones should have a file? | Three | Two saves the extra copies of old files, but a zone's loss then leaves some files on one disk |
| When may a match be released? | With two zones, if the cell has three | With any two machines, a short partition would trade replicas in three zones for copies in one |
| And in a cell of two zones? | With two machines, while the other zone is down | Waiting would fill the disks for as long as the outage lasts, and make nothing safer |
| Is a silent or full host asked? | For a second zone, not for a third | Each write would wait for a timeout, and one full zone would stop all repair |
| Are surplus copies deleted? | No | Repair that never deletes cannot lose a file to a wrong answer |

## When a host waits for an operator

**An empty folder** is filled from the others, and is then marked. It waits for an operator instead if the others may lack something:

- Another folder is empty too, so both may only be unmounted.
- Another host's loss was accepted before its objects had been found elsewhere. Until they are, the feed does not end while that host is silent.
- Another host is on a backup or has lost its data directory, and the two have not compared folders since.

**An old folder** is noticed because a host counts its writes both there and in its data directory. It is treated as an empty one, except that it goes on archiving
beside a second, as long as some host has its own. A running host that finds its folder on another volume waits a minute for its own before it marks that one.

**A host on a backup** gives no 404 until it has heard every host that is not lost. If another is old too, or if it may have had last copies, it also waits for an operator.

**A folder whose loss was accepted** may come back with last copies. It is read only once the other hosts have recorded it.
A host asks them about that before it serves a match, so one that was only frozen hears of its loss in time.

**A bucket** may have been moved while a host was away. So a host uses it only once it has heard another since its start, and gives a 404 or
the end of the feed only if most of the machines that are not lost have just answered it.
