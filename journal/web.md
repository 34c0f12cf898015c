# The browser SDK and the console

Figures are from Node 20 and headless Chromium on the development machine while it was busy (load
average 46 on 32 cores), so read the times as upper bounds.

## A second SDK, not the Rust one compiled

Compiling `crates/sdk/rust` to WebAssembly would have left one implementation. It was not tried: the
toolchain here has no wasm target. The TypeScript SDK is a port instead, with the same constants, held
to the Rust one by `docs/vectors.json` and by matches in which both play. The cost is that a change to
the client's rules has to be made twice. It is 47 KB minified, 17 KB gzipped, libraries included.

A browser forced three differences.

- **It cannot stop reading a WebSocket.** The Rust client leaves turns in the server's log by not
  reading. This one hangs up at 16 MiB of unplayed turns and resumes, as after any other disconnection,
  once half are played.
- **A long frame delays timers and messages alike**, and the timer may then run first and take the wait
  for a dead edge. A tick that is over 100 ms late is skipped, but never twice running, because in a hidden
  tab every tick is late.
- **`Hello` waits for the socket to open**, so it asks for the turn that is next then, and an attempt
  that never opened is not counted as a `Hello` that might displace its own sender.

`smoke.toml` with `transport = "websocket"` held every promise and bound, on its first run (debug build).

## BLAKE3 in plain JavaScript

The worry was that hashing a snapshot would freeze the page. Medians of five:

| | Minified | 36,000 turns of 40 bytes | 1 MiB | 16 MiB |
|---|---|---|---|---|
| `@noble/hashes` (chosen) | 12 KB | 7.9 ms | 4.0 ms | 31 ms |
| `hash-wasm` | 21 KB | 12.5 ms | 1.4 ms | 22 ms |

The worry was wrong. WebAssembly would also need an asynchronous start and a looser content security
policy. Compressing is the slower step (`lz4js`: 6.6 ms for 1 MiB, 75 ms for 16 MiB), and only the one
player who is asked to upload pays it. Both run on the page's thread, so a game with the largest state
drops a few frames at a snapshot. `lz4js` returns no block at all for input that it cannot shorten; the SDK
then writes a block of literals.

## A committed bundle

`cargo run -- dev` must need only Rust, so the built console is in the repository and a test rebuilds and
compares it. That makes its size matter at every change: Preact with hooks is 13 KB minified where React is
223 KB, and the four charts are one small SVG component. The whole console, with the SDK and the game, is
109 KB, or 41 KB gzipped.

## 300,000 matches

The browser never holds more than one page of 25, and the servers search. Looking at it with that number
in mind found one fault: the API filtered by phase *after* cutting the page, so "paused" showed nothing
unless a paused match happened to be among the first ids. The filter now runs in the hosts.

Against a real cluster the pages were looked at with 301 matches and 2,654 clients, cheats among them.
At full size they were checked only against made-up answers (16 hosts, 3,000 groups). There a replay of
36,000 turns loaded and was checked in 267 ms, and a first seek to its end took 165 ms; worlds are kept every
250 turns, so later seeks are short.

Two limits remain. The charts start empty, since their history is kept in the tab, for ten minutes; the
Grafana dashboard has the long view. And the list of replays comes from the feed of results, which reads
only forwards, so after 5,000 events it stops and asks for an id.
