# How fast a snapshot is uploaded

**The problem.** A restarting player waited 16.6 s for a 12 MB state over UDP, and over 10 s for one of 1.5 MB at a round trip of 250 ms, in both SDKs ([saves](saves.md#how-long-to-wait-for-an-upload)).
These states pack to about half.

## Two causes

**UDP let a client have 32 KiB in flight.** That number is in the released protocol, and a server ends a connection that exceeds it. So a server now says by a flag that it takes 256 KiB, from a player whom it has asked for a snapshot.
An older client ignores the flag, and an older server never sets it. Buffers grow only while bytes wait in them, and a connection has no new bytes.
The first version, which the tables measure, widened for anyone once it had read 16 KiB. An independent review saw that any spectator could then make a server hold eight times as much.

**TypeScript took TCP's pacing for a queue.** The SDKs grow their window of chunks only while pongs come within 15 ms of a round trip. A trace showed them 30 to 120 ms later on a nearly idle link, and the window at its floor of three for the whole upload.
The kernel used BBR, which spreads what it is given over a round trip, and speeds up only if it is given more. With Reno and nothing else changed, 13.8 s became 5.2. Rust has the same rule.

| When a pong is late by no more than *n* chunks' share of a round trip | Seconds at 20 Mbit/s | At 2 Mbit/s | The worse uploader's input p90 there, ms |
|---|---|---|---|
| Shrink the window, as before | 13.4 | 14.5 | 322 |
| Grow it by a chunk, *n* = 2 | 6.8 | 11.6 | **593** |
| By two chunks in a round trip, *n* = 1 and 2 | 8.9, 7.0 | 12.7, 12.5 | 338, 358 |
| By one chunk in a round trip, *n* = 1 | 8.9 | 15.6 | 322 |
| **By one chunk in a round trip, *n* = 2** | 7.3 | 11.8 | 343 |

We committed the second before measuring inputs. A window that doubles learns of a queue a round trip late, and has probably overflowed the link's 100 ms by then.

## Measured

Seconds from a restart to `Restore`, and the p90 in milliseconds of the worse uploader's inputs meanwhile. Each is one run over an emulated link, on a busy machine, with debug servers. Rust is over UDP, and polls once a frame.

| SDK | State, uplink, round trip | Before | After | Inputs before | After |
|---|---|---|---|---|---|
| Rust | 12 MB, 20 Mbit/s, 30 ms | 16.7 | 9.0 | 154 | 146 |
| Rust | 1.5 MB, 20 Mbit/s, 250 ms | 10.6 | 5.8 | 605 | 394 |
| Rust | 1.5 MB, 2 Mbit/s, 250 ms | 13.1 | 10.2 | 430 | 481 |
| Rust | 1.5 MB, 2 Mbit/s, 30 ms | 5.3 | 5.5 | 136 | 154 |
| Rust | 1.5 MB, 1 Mbit/s, 250 ms | 16.4 | 17.2 | 388 | 503 |
| TypeScript | 1.5 MB, 20 Mbit/s, 250 ms | 13.4 | 7.2 | 300 | 311 |

Old clients with new servers, and new clients with old servers, also got their snapshots.

## What is left

- The download begins only when the upload has been checked, and over UDP carries 96 KiB in a round trip. By arithmetic that is about 3 s of each of the first two rows. A wider window would overflow a client's default socket buffer.
- On the slowest links nothing is gained, and the uploader's inputs may wait longer.
- At 1 Mbit/s and 250 ms, a TypeScript player got no snapshot within 30 s, before or after. Its upload is probably slower than the room waits for.
