# All of the SDK, for C and C#

## The problem

An independent review found that a studio on Unity or Unreal could play a match, but could not show its replay or settle
a dispute. Comparing the public items of the Rust SDK with the C header showed more gaps:

| Rust has | C and C# had |
|---|---|
| `Replay`, to read and to record | Nothing |
| `check_determinism`, `adjudicate` | Nothing |
| `Session`, for a platform's own sockets, and its `reconnect` | Nothing |
| All 13 settings of a match | Four |
| Why a client failed, as a value | Only words, so a game could not tell an expired pass from a lost seat |
| `suspends`; lazy states; the limits | Nothing |

Still left out are `Config::seed` and a turn's link, which no game needs; the hashes in `Diverged` and `Ended`;
 and the hints that the SDK's own transports give a `Session`. A match's result reaches C as JSON, in the form that
a backend already reads from the API.

## How the library calls a game

| Option | Why not, or why |
|---|---|
| Port the ruling to C# | TypeScript's port has shown the cost: each bug is found twice. C would still have none. |
| Requests, as in a live match | `adjudicate` would become a state machine, or need a thread. |
| A struct of callbacks (chosen) | The Rust functions run unchanged. |

`Game::begin` has no argument that could carry the callbacks, so a thread-local does. IL2CPP calls back only into static
methods, so C# passes each world as a `GCHandle`. An exception must not unwind through Rust: C# keeps the first, stops
calling the game, and throws it once the library has returned. At first we threw it from a `finally`, over the exception for the
library's own finding. Mono took that. .NET reported the finding as unhandled before it ran the `finally`.

A replay has no snapshots, so seeking needs the game's help. Playback asks for a state every 256 turns, and drops every
other one whenever they outgrow 128 MiB.

Processor seconds of the two samples, built from the packages, once each on a busy machine. `show` plays the replay and
seeks back, and `rule` plays it four times.

| Replay | C `show` | C `rule` | Mono `show` | Mono `rule` |
|---|---|---|---|---|
| 6,000 turns of 2 inputs | 0.01 | 0.01 | 0.05 | 0.09 |
| 432,000 turns of 8 inputs | 0.8 | 1.8 | 2.0 | 7.1 |

## Generating the C# declarations

csbindgen reads the same Rust as cbindgen does, and needs no .NET. ClangSharp would read the header, but needs .NET and
libclang. The generated code uses pointers, so the C# SDK now compiles with `-unsafe`. In return no struct is
marshalled any more, which ends our doubt about `LPUTF8Str` under IL2CPP.

csbindgen knows nothing of `SafeHandle`, and gives all types one visibility. The test that generates the file makes
seven replacements for such things.

## Keeping compiled programs working

This work was first done on a branch that was never released, commit cc11763f, where the figures above were taken. That version added fields to `IronfieldItem`, `IronfieldNotice` and `IronfieldStatus`.
A program compiled against the released header would then have had its stack overwritten. So a notice's reason became a function, the other fields were left out, and a test holds the structs' sizes.

It also let a referee leave out `save`. A ruling has since come to check snapshots' bytes, so such a referee would have called honest players forgers. `save` is now required.

`staticlib` is not in the crate's manifest, where every test build would pay for it. `scripts/package-sdks` asks for it.
