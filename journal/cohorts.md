# Groups close their turns in cohorts

**The problem.** A match-turn was to cost at most 0.7 times the CPU that it did. An independent review found that each
log entry has a fixed cost of three syncs, seven sends and about 24 wake-ups, shared by only 100 rooms, because hosts
kept their groups apart on purpose. On `steady.toml` over `udp`, the replica and log threads took 19 µs of a
match-turn's 70. The edge thread took 46, so the hosts alone could never reach the target.

**The decision.** Groups of one host close at the same instant, up to 1,400 seats together (`--cohort-seats`). That took
the two threads to about 13 µs. A host that leads more than 16,000 turns a second keeps every group apart, as before.

## Why the review's prototype lost turns

It put groups on fixed instants of the period. A schedule may never catch up, by P9 (never faster). So a close that was
1 ms too late had to be put off all the way to the next instant, 50 ms on. Four such slips in 30 s are over the 0.5% of
turns that a match may lose.

A cohort therefore has no fixed place. It is only a set of groups with equal schedules, which slip together. A new group
starts in a cohort that has room, which is free. A group that arrives by an election drifts to its neighbour by 0.1 ms a
turn, so gathering cannot cost more than 0.1% of the turns.

One run of the prototype also broke down, with eight elections. We did not run it again, and do not know the cause. Its
log threads woke a third as often as usual, which suggests a stalled disk. On our own busy machine, a run without any
cohorts once closed only 66% of its turns.

## How large a cohort

`steady.toml` for 12 s, three runs each, on an otherwise idle 32-core virtual machine, with two clusters running at a
time. The figures are µs a match-turn. Every run held every bound, and no match lost more than 0.2% of its turns.

| Transport | Seats | Groups together | Whole server | Replica and log threads | Command p99, ms |
|---|---|---|---|---|---|
| `udp` | 0 | 1 | 69.8, 69.4, 75.2 | 19.1, 19.1, 21.9 | 114, 114, 114 |
| `udp` | **1,000** | **2** | **65.5, 66.0, 63.3** | **13.4, 13.4, 12.7** | **117, 117, 115** |
| `udp` | 1,500 | 3 | 60.8, 60.1, 63.5 | 10.8, 10.9, 12.3 | 120, 120, 122 |
| `udp` | 2,500 | 5 | 60.4, 60.6, 57.2 | 9.1, 9.2, 8.0 | 128, 125, 126 |
| `tls` | 0 | 1 | 85.6, 86.1, 79.5 | 20.5, 19.1, 18.3 | 121, 119, 117 |
| `tls` | 1,500 | 3 | 76.2, 78.4, 73.2 | 12.5, 11.5, 12.7 | 126, 128, 125 |

The rows with cohorts also had the two changes under "What lost", which account for about 1 µs. To repeat a row:

    scripts/bench seconds=12,transport=udp,cohort-seats={0,1000,1500}

Three groups together leave TLS only 2 ms under its bound of 130, on an idle machine. So the default of 1,400 takes two
groups, whether their matches have five players or the league's 6.6. An operator whose players all use `udp` saves about
4% more with 1,500.

The final code was run with 1,500 matches on a shared machine, three times, beside itself with `--cohort-seats 0`. It cost
52.0, 56.6 and 54.8 µs against 54.3, 60.1 and 57.7, with a p99 of 115, 122 and 112 ms against 114, 113 and 111.

## Busy hosts do not gather

In `burst.toml` each host leads 3,000 rooms. We have one pair of runs, cut to 26 s, and both missed the workload's bounds
on a machine that was nearly full.

| Seats | µs a match-turn | Command p50, ms | Bystanders' p99, ms | Violations |
|---|---|---|---|---|
| 0 | 116 | 87 | 254 | 22 |
| 1,500 | 121 | 102 | 222 | 139 |

One pair proves little, but it shows no gain and may show harm. A busy log thread already shares its syncs
([batching](batching.md)), and a busy edge has no idle time in which to work off a larger burst. So a host whose rooms
would reserve more than 80% of the period gathers nothing. We did not run `burst.toml` again after that change.

## What lost

**Touching each room less often** (`86e2416`). The replica thread's own time is mostly cache misses. So leaders queued inputs
until just before the close, and followers that relayed nothing applied ten entries at a time.

| Change | Replica thread | Whole server |
|---|---|---|
| Neither | 9.3, 8.5, 9.0 | 64.1, 62.0, 60.9 |
| Queued inputs | 8.9, 9.4, 7.8 | 63.8, 65.8, 60.3 |
| Lazy followers | 9.1, 9.5, 8.5 | 64.8, 65.5, 60.6 |
| Both | 7.7, 7.7, 8.6 | 60.8, 60.1, 63.5 |

Together they save about 1 µs, which the whole server's figure cannot show. They also give a new leader work to do, and
add a rule of ordering that every new message must remember. We removed both. The review had guessed that followers' work
on rooms was a large cost. It is not: followers that applied *nothing* saved 0.6 to 1.7 µs of about 70, in three runs on
a busy machine.

**Edges that flush inputs just before each close.** We measured the most that this could save, by letting edges flush
only every 25 ms. With three groups together that cost 61.9, 60.7 and 60.4 µs, no less than before. At 1,000 matches it
saved about 4 µs, on a busy machine. It would need a new message, and an edge that missed one flush would make many inputs
a whole period late. We did not build it.

**Cheaper syncs.** A small program wrote and synced 20 KB, 200 times in each of these ways, once, on a busy machine:

| Way | CPU, µs a sync |
|---|---|
| Write and `fdatasync` | 139 |
| With the receipt written behind it | 146 |
| With the restart marker too | 141 |
| `O_DIRECT` and `O_DSYNC` | 117 |

The receipt and the marker are within the noise, so they stay. Direct writes would save about 0.4 µs a match-turn, and
would make the receipt wait for the device. It is the number of syncs that matters.

## Wrong guesses

- We first let a cohort drift only while its neighbour stood still. With three cohorts the turn to stand still went round
  for ever. Now a cohort that has set out keeps going.
- A cohort that had just merged still counted as drifting, and two such cohorts chased each other. The test that scatters
  groups at random found both mistakes.
