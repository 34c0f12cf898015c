# Saves: the archive has the bytes, and the log has the backing

## The problem

An independent review resumed a two-hour match from its replay. A game that cost 2 ms a turn was ready after 151 s, and the match had started without it at 60 s. The same review
restarted a player whose saves were 1.5 MB. The room gave the upload up after 0.9 s, and 10 s later the player was 14 s behind, as it was when we repeated that on `d10dfc9b`.

The options below were compared by reasoning, and only the chosen ones were built.

## Where a snapshot is kept

| Option | Verdict |
|---|---|
| In the group's log | Up to 64 MiB would pass through the log that live turns wait for, and then need a new kind of block in segments. |
| In the replay | A replay is written once, at the end, so a live match could not be rewound. |
| The fork points at its parent's object | That expires first, and its cell may be down or retired. |
| **An object of its own, copied for each fork, with its claim in the log** | Chosen. Copying, scrubbing and expiry needed no new code. |

The log says only that the bytes are there. Whether they may be served is read from the votes each time, so there is no second list to take a withdrawn snapshot out of. A fork takes the
win over as an *old win*, which already had the rules for revoked and recanting backers. Two leaders may archive two packings of one state, so the archive compares such files by the state's digest.

A parent's forks are notes in the archive, behind a route of their own. The parent's log would not do for an archived parent, and a field of the status would cost every `GET` a listing.

## Telling clients

A shipped client takes a new event, or a new reason in `Ending`, for a malformed turn. So a suspension is `Paused` and `SnapshotDue`, and then an ordinary `Ending`. We first meant the
order of the first two to mark it, but a player who loads that very snapshot never sees that turn. The mark is an empty `PauseAsked` after `Ending`, which is true in its old sense too.
The turn with `Ending` used to take the inputs that had waited in a pause. No fork has that turn, so here it takes none.

## How long to wait for an upload

| Option | Verdict |
|---|---|
| A longer fixed time | Too short for 16 MB, and a gift to a seat that stalls. |
| While any bytes arrive | A rival could drip 16 MB for eight minutes. |
| Upload every snapshot | Four fifths of what players send ([snapshots](snapshots.md)). |
| **While the last second's rate would finish it in time** | Chosen. A mean rate would let a seat send most at once, and drip the rest. |

Seconds from a restart to the player's `Restore`, over emulated uplinks, one run each on a busy machine:

| State, uplink, round trip | Rust, UDP, polled once a frame | TypeScript |
|---|---|---|
| 1.5 MB, 20 Mbit/s, 30 ms | 2.3 | 1.2 |
| 1.5 MB, 2 Mbit/s, 30 ms | 8.5 | |
| 1.5 MB, 20 Mbit/s, 250 ms | 10.4 | 10.5 |
| 12 MB, 20 Mbit/s, 30 ms | 16.6 | 6.1 |

We blamed the Rust SDK's low rate on `Pong`s that wait for the next frame, and it now allows 17 ms for that. We did not measure that change alone. A trace then showed the real limit: every
fifth chunk takes two round trips, because the datagram transport lets a client have 32 KiB in flight. That, and TypeScript at 250 ms, [were mended later](upload-rate.md).

## The start

A longer default `start_timeout_s` would make everyone wait for a true no-show, and grow with each generation of forks. So only a seat that has connected gets more time. A loser can use that to
delay the start by a third of the match so far, unless the backend starts it.

## A cheat that the first version allowed

Two seats of three vouch for a forged state at the suspension. In the parent the honest seat disputes it. In the fork it loaded the forgery like everyone, so all three agreed, and nobody
would have replayed the match. To drop any disputed snapshot would let one liar among 160 send all to the seed. So only the seats that gave another hash replay from there.

## Measured

`cargo run --release -p ironfield-loadtest --example resume`, on eight cores of a shared machine, over loopback, with no LTO. The cell loses power between the suspension and the fork. Seconds:

| Two seats, two hours at 10 Hz and 2 MB, but for | Suspend | Fork | Playing |
|---|---|---|---|
| Three runs | 0.84 to 0.92 | 0.55 to 0.58 | 0.71 to 0.74 |
| One minute and 20 KB | 0.64 | 0.04 | 0.18 |
| 16 MB | 1.34 | 0.68 | 0.89 |
| 30 Hz | 0.43 | 1.45 | 1.52 |
| 60 Hz | 0.32 | 2.75 | 2.79 |
| 30 Hz and 10 seats | 0.49 | 1.77 | 1.82 |
| 30 Hz and 32 seats | 0.43 | 2.89 | 3.00 |

Most of a fork is its turns, which a leader takes at 200,000 a second to protect live matches. Leaving them in the parent would save that, but a fork's replay would then depend on another match's.
