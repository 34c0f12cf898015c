# Snapshots: uploaded on demand, not periodically

**The problem.** Every 600 turns the players of every match vouch for their state, which is a few dozen bytes
each. The state itself is 20 to 800 KB. It can be uploaded each time (`--periodic-uploads`), so that a joiner
never waits for it, or only when someone asks to join.

**Measured.** `workloads/evening.toml` at `b92b971`: 3,000 matches, of which 300 are watched by 2,000
spectators. A quiet 32-core machine, loopback, one run each, one after the other.

| | On demand | Periodic |
|---|---|---|
| `join_p99_ms` | 108.4 | 67.2 |
| `joins_from_snapshot`, `joins_failed` | 1,936, 0 | 1,933, 0 |
| `snapshot_age_turns_p99` | 592 | 596 |
| `command_p99_ms` | 114.0 | 113.2 |
| `server_cpu_us_per_match_turn` | 91.67 | 92.04 |
| `server_rss_mb` | 4,092 | 4,375 |

We expected periodic uploads to show in the servers' CPU. They do not: 0.4% is less than two runs of one
setting can be trusted to agree. Snapshots are equally fresh, since their age is set by the vouching.

What loopback does not show is bandwidth, so this part is arithmetic. The mean state here is 145 KB, and half
compresses away: 72 KB a minute from one player of every match, or 1.2 KB/s, where all five players' inputs
come to 0.3 KB/s. Periodic uploads would be four fifths of the payload that players send, and nine matches in
ten are never watched.

**Chosen: on demand.** It costs 40 ms at the p99 of a join whose bound is 2 s. On a home connection the first
joiner after each snapshot waits longer, for the upload; the room then answers within 900 ms with an older
snapshot or the seed. We did not measure that case. A league in which most matches are watched can switch on
`--periodic-uploads`.

## Cheats

`workloads/cheaters.toml`, on the same machine and commit, held every bound: all 1,500 joins were from a
snapshot, with a p99 of 67 ms, and all 131 planted divergences were flagged, within 15 turns at most.
`check-history` found P2 to P11 and P13 to P18 exercised and held. `snapshot_age_turns_p99` was 1,148: where
two colluders dispute a snapshot of a four-seat match, joiners get the one before.

## Loading old matches held up live ones

The on-demand run above kept every bound, but **broke P10** 16 times; the examples shown were 4 s after the
first match was created, 291 ms behind. Uploads had no part in it. The league was creating its 300 late-game
matches, some 400 MB of recorded turns, beside matches that were already playing. Arrival times showed that
the delay was never made up, so turns were closing late and not just arriving late. Recorded turns are checked
on the replica thread, and nothing limited how many pieces could wait there at once.

It would have been easy to create the matches more slowly, but an organiser who resumes a round of games does
just the same. A leader now takes recorded turns at 8 MB/s, one piece at a time (`crates/server/api/src/leader.rs`).
The same start on a busy machine, one run each, with other commits between the two:

| | Before | After |
|---|---|---|
| Time lost for good by the three oldest rooms looked at | 130 to 186 ms | 0 to 14 ms |
| Until every player was in | 20 to 25 s | 20 to 25 s |

A whole `evening.toml` with this change (`647a498`) had no violation. It shared its cores with other runs, at a
load average of about 70, and missed two bounds: `command_p99_ms` was 145.6 and `smooth_share` 0.889. Most
sampled seconds had the quiet machine's p99, of 112 to 120 ms.

On a quiet machine at `f1383fa`, one run, it held every promise and bound: a command p99 of 111 ms, no hitch, and a join
p99 of 101 ms, with 1,932 of 2,000 spectators starting from a snapshot.
