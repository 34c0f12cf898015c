# One behaviour for two SDKs

**Decision:** one program runs both SDKs from [the same scripts](../crates/sdk/rust/tests/behaviour/README.md), which must name everything that an SDK does.

## The problem

The TypeScript SDK is a port by hand, and so were its tests. Shared vectors held the bytes together, but nothing held the decisions, and most bugs were found twice.

## Options

- **The Rust session as WebAssembly** would end the port, but change the package's size and its debugging. It was not tried.
- **An interpreter in each language** would make the interpreters twins.
- **One interpreter, chosen.** It is in Rust, which can encode and decode every message. TypeScript runs in a child process that passes only bytes, notices and time.

The SDKs draw their random waits differently, so a script gives a range and runs on several seeds. Random scripts avoid those waits, and demand equal actions.

## What differed

| SDK | Difference, now mended | Shown by |
|---|---|---|
| Rust | It knew `superseded:` and `needs version 2:` only with the rest of today's sentence | A written script |
| Rust | The game was told late that it was interrupted, if its edge closed while a silent standby was taking over | A written script |
| Rust | A client that left while it had failed went on after `renew`, until the next turn | A random one |
| Both | Before a first welcome, `interrupted` came at the first failed attempt in TypeScript, after 3 s from Rust's `Client`, and never from its `Session` | A written script |
| TypeScript | It resent intents in the order of the game's calls, so `finish` could precede the outcome | Both kinds |
| TypeScript | It still asked for its departure after a refused `leave` | A written script |
| TypeScript | It took settings that no match can have | A written script |
| TypeScript | It timed a standby by the first edge's path | A written script |
| TypeScript | It asked again for a snapshot that was longer than its header said | A random one |
| TypeScript | It put news of stalls behind its first message, not its last | A random one |

Most of the written ones were suspected from reading the two side by side. What remains different comes from the transport: a WebSocket hides its handshakes, so TypeScript
gives an unopened attempt longer, races a spectator's first edge later, and measures the path otherwise. It also answers each frame, where Rust answers each read.

## Planted bugs

Eight bugs were planted in each SDK, one at a time, and the written scripts caught all sixteen: a backoff that never grows, a race 100 ms early, a hello that excuses every displacement, inputs that are not resent,
a hedge without reports, a snapshot that is not named, a login that outlives a displacement, and an unchecked chain.

## The route's parts

`Route` is now edges, dialing, lateness, liveness and displacements, in both languages. Their invariants are asserted, so every script checks them.
Twenty seeds of the simulator printed the same logs before and after the split.
