# Judging a hash report however late it comes

## The problem

P17 counts every report: one from a player at half speed, which after an hour is 18,000 turns old, and a
seat's second, different report of any turn. So no report can be thrown away while its match lives. But
memory must not grow with a match's age, reports must survive a failover, and no seat may see another's
hash before it has sent its own.

## Options

Only the last was built; the figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Reports inside turns | Saved for free, but a cheat reads the others' hashes and copies them. |
| All reports in memory | 12 bytes each, 8 seats, one a second: 345 KB an hour on each of three replicas, and in every checkpoint. |
| Only one agreed hash per turn | 29 KB an hour, still growing, and it cannot say which two seats differ or where a run ends. |
| A window, and ignore what is older | Simple, and breaks the promise for exactly the slow player that P11 invites. |
| **A window, and the rest in the segments** | Chosen. |

## The design

A record is a turn and, outside its bytes, *notes* that no client is sent. A replica only copies the notes
that are reports into two buffers: one leaves with the turns at each seal, and one holds the last five to
ten seconds for whoever leads next. Only the leader compares them.

**Runs.** One flag covers an unbroken run of disagreement between two seats. Where a run begins could
depend on reports anywhere in the match, so we narrowed it: a turn begins a run unless the same two seats
also differ at their last comparison *within one hash interval*. A missing comparison therefore costs an
extra flag, which P17 allows, and is right for a second reason: the report that is missing may have been an
agreement that was lost. It also means that judging a turn needs only its neighbours.

**Late reports.** One that is older than the window is saved at once, and a note marks its turn as
unjudged. The leader has that room's reports read back from the segments and judged
[on another thread](one-client.md), and clears the mark; a new leader that finds the mark does the same. It keeps the next 128 rows, so a half-speed player reads the disk
a handful of times in 10,000 turns (the test allows 5).

**Naming the minority.** A flag waits until every connected seat has reported, or until 12 turns after the
turn in question. With hashes 20 turns apart that is 32 turns after the state went wrong. A later report
flags the turn again only if it adds a suspect.

**Hostile seats.** A seat's third hash for a turn adds nothing and is dropped. It may have 8,192 reports
queued and 8 guesses about future turns, file one late report for each turn of the match beyond a first
queueful, and cause four reads at once and then one in 20 turns. What it sends beyond that is lost to it
alone.

## What a turn costs

`cargo run --release -p ironfield-core-room --example turn_cost`: five seats, 2.5 inputs a second each, closed
once and applied three times. Medians of five runs on one core of a very busy machine (load over 200), in
nanoseconds:

| | No reports | Reports every 10 turns |
|---|---|---|
| 1 room | 312 | 426 |
| 3,000 rooms, as first written | 511 | 773 |
| 3,000 rooms, now | 335 | 628 |

With many rooms the cost is cache misses. `perf` showed 12% in one flag that every turn cleared in a cold
cache line and 5% in polling uploads that did not exist; both were moved. The slowest of the five runs was
two to three times the fastest, so trust the direction more than the size. An ordinary turn allocates
nothing, and a test holds it to that.

## Late reports and a damaged leader

A scan reads every segment since the report's turn, and it used to wait until the leader had repaired them
all. The simulator missed P17 (divergence flagged) that way at 60 turns a second, where 40 turns are 667 ms.
Fetching 32 segments at once instead of 16 only moved the limit: in a match that was 90 s old, with about 70%
of the leader's segments damaged, 2 runs of 120 still missed it. In the traced one the scan took 954 ms.

| Option | Verdict |
|---|---|
| Fetch still more at once | Not built. The wait grows with the damage, and real repairs are limited to 32 MiB/s. |
| Flag from the readable segments | Not built. It cannot help if the first report is in a damaged one. |
| Have the followers run the scan | Chosen. It costs one round trip, however much is damaged. |

A scan was already a pure function of a request and of segments that every replica has, so the change is two
messages. They use the live channel, because the bulk channel is busy with the repair. Afterwards 360 runs
of that script passed. A cell in format 1, or one with no sound follower, still waits for the repair.

The followers were at first asked only once. Seed 92003601 with `--damage` showed the flaw: all three disks
were damaged, both followers were repaired within 100 ms, and the leader took 2 s. They are now asked after
the first, second, fourth and eighth failure, and so on. In a script that damages all three disks and then
loses packets for 2 s, that cut the late flags from 440 runs of 1,500 to 187. Those 187 were not traced one by one.
Damage on every replica is the limit that the guarantees state.

## Wrong guesses

- Reads were first limited to one in 2 s. At 30 turns a second a flag is due in 1.3 s, and the simulator
  noticed within 2,000 seeds. The limit is now in turns.
- An unanswered read was first abandoned after 3 s and begun afresh. Its late answer could then be taken
  for the new one's and lack the reports sealed in between. It is now repeated, not abandoned.
- If the leader's own segments are damaged, a late report waits for their repair. They were found one read
  at a time, which missed the deadline at 60 turns a second; now the first failure probes the rest at once.
  We then took the remaining wait for unavoidable, which it was not: see the section above.
