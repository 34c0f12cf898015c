# What each interface takes

**The question.** Turns have had all the attention. Is anything else that a backend or a game calls slow, on inputs that nobody tuned to?

`cargo run --release -p ironfield-loadtest --example interfaces` starts three hosts on loopback and times each call. `web/test/benchmark.ts` does so for the TypeScript SDK.
This is one run of each on a quiet machine, before the change below. Times are in milliseconds.

| | 3 seats, 1 minute at 12 Hz | 2 seats, 170 minutes at 50 Hz | 97 seats, 35 minutes at 24 Hz |
|---|---|---|---|
| Create | 6 | 6 | 6 |
| A seat's pass, or a status | 2 | 2 | 2 |
| 300 spectators' passes | 156 | 45 | 154 |
| Join a new match | 9 | 9 | 3 |
| Join, and be given every turn by the Rust SDK | 9 | 237 | 123 |
| Create from a replay of 0.02, 7 and 12 MB | 9 | **2,978** | 986 |
| Fork, live and ended | 26, 22 | **3,364, 2,986** | 1,938, 1,024 |
| End, with a player who has gone silent | 2,069 | 32 | 1,087 |
| The replay, at once and again | 7, 6 | 392, 385 | 965, 45 |

| The feed | |
|---|---|
| From an end to its result | 529 |
| Create and end 1,300 matches, 100 at a time | 4,274 |
| Then, until the feed has them all | **7,264** |
| Read all of them | 68 |

The TypeScript SDK took 10 µs for a live turn of 8 seats with its six frames, and 35 µs with 160 seats. Catching up took 5 and 30 µs a turn, and reading a replay 3 and 41.

## The worst: results reached the archive at 110 a second

A host writes 16 results at once, and a result began only when its group next asked, which is twice a second. Groups that close together ask together. So a host with one cohort archived **32 matches a second, however fast its store was.**
That is twice what 10,000 matches of ten minutes need, but a tournament's round ends all at once. We had taken the time for the store's.

A write that succeeds now hands its place to a match that is waiting for its first try. Failures still wait for a review, so the backoff is as it was. Snapshots are offered the free place first, as they were.
The feed then had all 1,300 after **752 ms,** in one run of the production build.

## Left as they are

- **A fork's turns** are taken at 200,000 a second on purpose, since three replica threads check each one. Leaving them in the parent [would tie the two replays together](saves.md).
- **Spectators' passes** wait for the group's next entry when the host does not remember the match. A match that has not begun has none for 120 ms ([cheap passes](cheap-passes.md)).
- **An end** waits for the players' last hashes.
