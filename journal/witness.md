# The bucket as a witness of each disk's age

[Waiting for the store](waiting-for-the-store.md) has since replaced the timeout of 5 s, and closed most of what is left below.

## The problem

Hosts tell each other how many batches they have synced, which is their *age*, so a host that comes back on a backup is found out by
any peer that heard it later. If all of them go back together and reboot, every witness has gone back too. The cell then sees a
power cut, and only [a hold](hold.md) stands between it and other turns under old numbers. A hold cannot help a player who returns
late or a spectator, and it knows nothing of a revoked pass or a younger match.

A bucket is in no host's backup.

## The decision

**The bucket is one more peer, which hears one frame every two seconds.**

1. A host keeps one object, `witness/<cell>/<founding>/<host>`, with its incarnation and the age that it has *synced*. It replaces that
   at most every 2 s, and only if the age has changed. Nothing waits for the write.
2. Each run reads the object once, before it writes any, and treats it as a peer's register. If the disk lacks that age, the host owns up,
   by the code that it runs when a peer tells it so.
3. Until that read, a replica that is not current answers no survey, and finishes none that lacks a current majority. It waits 5 s at
   most, from when a survey first needs it.
4. What a host writes while a replica waits for repair counts only against a disk that waits for repair too, so that a trial of backups does not get the original disks accused.
   The record also keeps the last age of each disk that has run meanwhile, by which that disk is judged if it comes back.
5. A record names the incarnations that led up to it. If every replica has since taken part in another, the cell has gone on without that history, and the record is only replaced.

A review on real processes found the need for the last two. Without them the record was true, but stopped groups that had lost nothing.
Rule 5 asks about *every* replica, or one create in the moment before the read would hide the backups.

All that follows is as it was for backups that a marker or a peer exposes. One old disk is repaired from the others. Two stop their
group before it has a leader, so it welcomes no pass, serves no snapshot and denies no match. The operator brings a newer disk, or seals the group.

`health` fails if a host's request for its record fails both before and after a read of the bucket's mark that works. That is a policy which forbids `witness/`, and it would
otherwise show only when backups had passed. An outage of the whole bucket fails no `health`, as before, and raises `ArchiveFailing`.
The requests have a thread of their own, since the archive's can be a minute behind at the end of a round.

No message, log record, command or rule of a hold changes. The rules are in `crates/core/host/src/storage/witness.rs`.

## Why it cannot accuse a sound disk

A record says only that this host, in this founding, has synced so many batches in this incarnation. It is written after the sync,
so it is true for ever, wherever and whenever it is found. A disk that has kept what it synced has that age, or has dropped the
incarnation as too old, and then `Past::forgotten` ignores it.

| What happens | Why no sound disk is accused |
|---|---|
| The power fails in the middle of a batch | That batch was never recorded. |
| A run is killed, and the next reads its unsynced batches from the page cache | A run records nothing until its own first sync, which holds its whole past. |
| A deposed leader has saved turns that were never committed | The record is of batches, and names no entry. Dropping those turns only adds a batch. |
| A write is delayed, repeated or reordered, or lands though it failed | An earlier record is still true. |
| The bucket is emptied, restored, copied in part, or moved and moved back | The record is missing or earlier. The next write mends that. |
| The object is damaged, or copied under another name | It holds a digest, its host and its founding, and is otherwise ignored. |
| A lifecycle rule deletes it | It is missing. A host that runs keeps it young. `retention_days` never deletes one. |
| Two cells share the bucket, or a cell is founded again on its old one | The founding differs. |
| A new host takes a removed one's id | Its blank disk has owned up to all incarnations before the removal. |
| A host runs an older build for a while | Its record only gets stale. Nothing is written before format 3, so a mixed cell is as it was, and a02fbb64 never meets a record of its own cell. |
| Clocks are wrong | No date is used. |

A true power cut therefore costs one read, or 5 s if the bucket is down, and the hold's own time begins after that. A restart with a marker
and a rolling reboot never wait, since a current majority vouches for the log.

## The options

| Option | Why not |
|---|---|
| Record each group's commit index, and cut off its held rooms | It would need no `accept-damage`. But a group's record changes hands with its leader, so every host's must be read. Positions must be compared across holds, seals and forced changes of members. A group that no backup knows is never looked up, and the key group has no room to cut off. |
| Record each match's turn, or each revocation | Requests would grow with the matches. |
| Answer a revocation only once it is recorded | Officials could remove no cheat while the archive is down. With a timeout it gains only the last 2 s. |
| Wait for the bucket for as long as it takes | Every match would need the archive after a power cut, which may well have taken the bucket too. |
| Read it, but make no survey wait | A replica that has recovered has, for all that it knows, made up for what it forgot. The survey usually wins that race. |
| Make only a host's own surveys wait | The first host to be exposed goes on, as the one old disk beside two that seem sound. The second then does the same, and they are a majority. |
| etcd as well | Only leagues have it, it often shares machines and backups with the hosts, and a thousand hosts would make 500 synced writes a second in it. The core does not know what the store is, so it could be added. |
| Archive folders | They go back with the disks. |

## How it was shown

`--mix ...,witness` gives a simulated cell a bucket that takes up to a second to answer. The oracle checks each record against what the disk has synced,
and excuses no lost entry if the bucket could have exposed its disk. These are seeds 0 to 119:

| Mix | Holds | Groups that went on from unnoticed backups | Groups that stopped for `accept-damage` | Matches resumed |
|---|---|---|---|---|
| `plain,backups` | 627 | 76 | 45 | 73 |
| `plain,backups,witness` | 638 | 49 | 85 | 80 |

Most backups of that mix are under two seconds old, and so within the witness's blind spot. One of those runs with a bucket still ended at a changed turn that no player could notice.
The witness exposes all of eight scripted restores after 4.5 s or more.

Of 1,940 runs of fourteen mixes with a bucket, one fails: seed 1189 of `plain,backups,officials,witness` does not finish in time. A player came to a match from a replay and vanished, and the log
does not say that it was ready. So the start waits two minutes for it after the hold, which is `loser-delays-a-fork`, as in [seed 725959](simulator.md) without a bucket. A probe with a longer limit
showed the match start then, and pass every check. The limit is unchanged, so the seed still fails.

All 384 of the host's stories were also run once with a bucket. The 29 that went otherwise are those that need backups to pass unnoticed.

Those runs, and the planted bugs, were before rules 4 and 5. With those rules, four of 4,900 runs fail:

| Seed | What happens |
|---|---|
| 9002138 of `plain,backups,officials,witness` | The same as 1189, by the same probe. |
| 9002385 of that mix | Backups that lack 214 ms revive a pass. |
| 9002238 of that mix | A hold does not end. Apparently one player is gone, and the others are too far behind to confirm the log. |
| 9001342 of `plain,departures,losses,forget,witness` | Every group is sealed, and no new key group is founded. The link between hosts 1 and 2 is cut for good, which is the likely cause. Not traced. |

The 51 tests on real processes that use a bucket passed six times in a row beside its writes.

Each of seven planted bugs is caught, three by the simulator's `witness` tests and four by the host's stories of that name. On real processes, backups of three
rebooted hosts stop their group, and two players play through two true power cuts, the second with the bucket dead.

## What is left

- A cell whose archive is in folders has no witness, nor has one before format 3. `ended-match-revived` needs folders, so it is as it was.
- Backups pass if they lack only the last 2 s or so before the hosts stopped, or only what was saved while the bucket was down or being moved.
- They pass if the bucket is silent for 5 s when the hosts start. A later read changes nothing, by rule 5.
- Rule 5 does not apply while some replica has yet to take part, nor after a reboot if the lost history had eight or more of them. A late read can then still stop groups that have lost nothing.
- By rule 4, a match that is made during a trial of backups is lost with them, as it is without a bucket. Its id gets a 503.

In each case the hold works as before.

## Two given-up hosts that run on

This is not built. `accept-loss` could leave a fence in the bucket, for hosts to read while a peer is silent. But
[lost-hosts-run-on](../docs/known-issues.md#lost-hosts-run-on) is about copies in *folders* that only the lost hosts have, or that they have missed. A cell with
a bucket has no such copies, and a cell with folders has no bucket.

With a bucket, a fence would do harm of its own. Two hosts that were accepted as lost may be playing a match whose result would outrank its cut-off. And a cell that is restored from
before a removal would lose a host that has a last copy again.

A fence in etcd would reach some of those cells. It is sound only if a host that cannot read it serves nothing, since a partition that hides
a peer may hide etcd too. One dead host beside an outage of etcd would then stop the archive. A fence that is heeded only when it can be read promises nothing.

## What it costs

- A busy host makes 43,200 writes of about 200 bytes a day, whatever its matches. An idle one makes one whenever it rewrites a log, which is every 90 s for each group.
  A bucket that keeps versions needs a rule that expires the old ones.
- Backups of a whole cell now need `accept-damage`, as they did without a reboot. That also seals groups that had lost nothing.
- A disk that drops writes which it has reported as synced is an old disk. If two of a group's do so in a power cut, and a record falls among those writes,
  the group now stops where it would have held.
- A copy of a cell that is started on the original's bucket writes the original's records, as it does its results.
