# Playing with no server, and on an imitated network

## The problem

A tutorial or an offline skirmish needed a second game loop. So did anyone on Windows or macOS who wanted to press Play in an editor, since the server runs only on Linux.
Trying a game with lag took root and a rig of 80 lines.

## What a local match is made of

| Option | Why not, or why |
|---|---|
| A loop in the SDK that makes turns | It would repeat the rules for starts, pauses, aimed inputs, divergence and endings, and its replay would have no result |
| The host's and the edge's cores | They are for Raft, disks and crowds, and would be most of a game's download |
| The room's core, behind the client protocol (chosen) | The session and the room run unchanged. What stands between them decides only when a turn closes |

Because the two exchange only bytes, the room can be a WebAssembly module of its own. A page that imports only `Client` and `Runner` is 114 kB gzipped, and with `LocalClient` it is 265.
We had guessed at less. The room was never written for size, and we did not profile it.

The price is that the room's crate is published with the SDK, and turns on the protocol's `internal` feature. So `local` is a feature that a Rust game asks for. The C library always has it.

The room's clock moves by one period for each tick, and a match makes up for at most 250 ms. With the real clock, a breakpoint would have dropped the player and ended the match.
Seats that nobody has taken would have held up the start for a minute, so the match gives the order that a backend would.

## Where the network is imitated

| Option | Why not, or why |
|---|---|
| In the sockets, by dropping real packets | It shows UDP's own repairs, but a browser, a console's own sockets and a local match would each need another |
| In `dev`, as a proxy | It would not work against a real cell, or for one player alone |
| In the session (chosen) | It is written once, and runs in simulated time |

A session sees streams, so a loss there is a delay: one round trip, which also holds up what follows. At 5% loss and 80 to 100 ms, the real p99 is about 150 ms over UDP and 520 over a WebSocket.

It is a method and not a setting, because C's options cannot grow, and a debug menu wants to change it in play. A session keeps the shortest round trip that it has measured on a
connection, so the method also connects again.

## `dev --data`

It keeps only the keys. The local cluster empties its `data`, `store` and `logs` at each start, so keeping those in a folder that the user names would have let `--data .` delete a game's own `data`.
