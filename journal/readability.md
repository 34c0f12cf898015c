# Can a newcomer read it?

**The problem.** An independent review of a3b3c74 found that the tree hid the design, that the code spoke a private
language, and that comments gave a reason without saying what the thing was. It also counted 22 load mechanisms and
148 named limits on a turn's path. We set three targets, and a reviewer who had not seen the code checked them.

| Target | Result |
|---|---|
| Name the right crate for 9 of 10 behaviours | Met: 10 of 10 |
| Restate 20 random comments | Missed: 15 of 20 |
| Half the mechanisms and limits, and fewer lines | Missed: see below |

## The tree

The reviewer saw only the list of source files, and named the crate and the file for ten behaviours, such as
electing a leader and replacing a damaged replay. All ten were right. The list included file names, which did
much of the work: the crates' names alone would not tell `core/archive` from `server/archive` for that last one.

## The comments

Twenty of 5,473 comment blocks were drawn with a seeded `shuf` at 4ba79f5, leaving out the edge, the archive and TLS,
which were about to be rewritten. Five could not be restated from the comment and the lines below it.

| File | What was missing |
|---|---|
| loadtest, `shard/prefetch.rs` | What the constant counts |
| sim, `disk.rs` | What a summary and a receipt are |
| core/host, `storage/wal.rs` | What the summary and the extent are |
| sdk/rust, `tests/determinism.rs` | What "those bugs" are |
| core/room, `sequencer/divergence.rs` | What a collection is complete in |

Those five were mended. The draw was not repeated, so expect about a quarter of the other comments to need a second look.

One mistake is worth recording. Renaming the type `Asks` by script also renamed the verb at the start of
several comments. An earlier script had done the same to "link" in a test's name. Read the diff of any such rename.

## The turn's path

The review did not give its command, so `scripts/count-turn-path COMMIT` reconstructs it. At a3b3c74 it finds 150
limits where the review found 148, and the same 26 for UDP. "Code" is lines that are neither blank nor comments.

| Part | Limits, a3b3c74 | Limits, 338f63d | Code, a3b3c74 | Code, 338f63d |
|---|---|---|---|---|
| Edge core | 54 | 59 | 2,239 | 3,126 |
| Edge driver | 21 | 10 | 1,316 | 1,120 |
| Connections between servers | 21 | 20 | 1,098 | 1,170 |
| TLS and prefetching | 11 | 0 | 485 | 102 |
| Host driver | 6 | 6 | 390 | 403 |
| Host core, room and log | 37 | 39 | 1,897 | 2,667 |
| **Total** | **150** | **134** | **7,425** | **8,588** |
| UDP | 26 | 30 | 1,441 | 1,695 |

With comments, the total went from 9,285 lines to 11,217. The driver and TLS did shrink. But their policy moved into the
core, and the same files gained standbys, revocation, faster failure detection and formats. Most of the remaining limits
are sizes and timeouts that no scheduler could replace.

Mechanisms cannot be counted by a command. Going through the review's list of 22 by hand leaves 14, and standbys add one.

| Fate | Mechanisms |
|---|---|
| Became the scheduler | Budgets for each class, their fourfold raise, paired turns |
| Became the meter | The limits on a client's messages, TLS overhead and WebSocket overhead |
| Became the gate | The caps on callers without a ticket |
| Deleted | Deferred reads of edges, prefetching, moving players between threads, the early descriptor table |
| Kept at the edge | Spectator batching, releasing the delay, the fetch queue, sleeping between polls, the second path, upstream batching |
| Kept elsewhere | One peer handshake at a time, staggered groups, thread priority, sync batching, the TCP retransmit timer |

Three of the edge's constants were merged into another that had the same idea and the same value, and a fourth is now
derived. Others look alike but differ in value, such as the 15 s and 16 s for which a client is waited for. Merging those
would change behaviour to improve a count, so they stay.
