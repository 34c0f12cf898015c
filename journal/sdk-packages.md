# SDKs that install, and a real game

## The problem

An independent review tried Ironfield as a new studio would. `cargo package` failed, and about a third of the
Rust SDK was documented. The SDK re-exported the whole protocol crate, including ticket signing and the messages
between servers, and the load tester's hooks were public. The guide's `npm` command could succeed without
installing the SDK. The guide also named three engines, none of which had been tried.

## What is public

The SDK depends on the protocol crate, so whatever that crate exports is published too. We considered three ways
to keep the servers' half out of sight.

| Option | Why not, or why |
|---|---|
| `#[doc(hidden)]` | The items can still be used, so games would come to depend on them. |
| A second crate for the servers' formats | It is the cleanest, but every server crate's imports would change. |
| A Cargo feature (chosen) | The items do not exist for a game, and no server code changes. |

The features are `internal` on the protocol crate and `test-hooks` on the SDK. Their cost is that a workspace build
turns them on for everyone, so it cannot show that the SDK builds without them. `scripts/test` therefore lints the C
SDK alone, which builds the crates as a game gets them. That build also denies missing documentation.

The SDK's only Linux-specific code binds a source address for load tests, and is now behind `test-hooks`. We had no
standard library for Windows or macOS, so portability rests on reading the code until the GitHub workflow has run.

We did not mark the SDK's enums `#[non_exhaustive]`. The C binding matches on them exhaustively, which is how the
compiler reports a notice that the binding lacks. The C# enums are [generated](engines.md).

## The C library's SONAME

A build script could give every build the SONAME `libironfield_c.so.0`. But Cargo creates no file of that name, so a
program linked against `target/release` would not start. The SONAME and the static library are therefore made by
`scripts/package-sdks`, which also creates the links.

## A wrong guess about `cargo package`

We assumed that packaging twice is the same as packaging once. The second run of `scripts/check-guide` failed to
compile, because Cargo verified the new SDK against its cached copy of the earlier protocol crate, which had the same
version. The script now packages in a new build folder each time.

## 0 A.D.

The example is in [web/examples/0ad](../web/examples/0ad/README.md). It steps the engine over HTTP instead of patching
it, so anyone can run it on the packaged game. That rules out snapshots and human players.

The hash that the example reports in each turn is our own, and covers only the state that the engine exports. So the
final check uses the engine's hash of its own replay instead. The bots choose at random, so that the engines cannot
agree merely by running the same script.

| Run | Turns | Commands saved | Replay hashes of the three engines |
|---|---|---|---|
| First | 1,203 | 624 of 624 | Equal |
| Second | 1,203 | 611 of 611 | Equal |
| With `--tamper` | 63 | 12 of 12 | The tampered engine's differs |

The leader was killed in all three. In the last, the server also flagged the divergence, and all three clients
were told.

## A second reading by a new studio

An independent review later followed the guide, the season's page and the API's page by hand, from empty projects that
used only the packages. The guide's Rust and TypeScript compiled and ran as printed. The reviewer wrote the same game in
C and in C# from the header and the packages' samples.

| What was run | Result |
|---|---|
| A duel in Rust, and one in TypeScript, with the leader killed | `agreed`, with equal final hashes |
| All four languages in one encrypted match, with the leader killed | `agreed`, with equal final hashes |
| An official's pause, a substitute and a resume, in TypeScript | `agreed`, and the result names the substitute |
| A revoked pass, in all four languages | Refused |
| A read-only key, to resume a match and to create one | Refused |
| A false outcome, and the example referee | `disagreed`, and the referee names the liar |

No SDK had to change. The faults were in the steps between the programs, which no test runs:

- The `api` function, on which the season's page depends, could not reach the cluster that the guide starts.
- The guide never showed how to read a result. No page said where to find a narrower key for `dev`.
- The season's page did not say where `limit_s` goes, what a reissue returns, or which replay `adjudicate` needs.
- No page said what a game sees when its pass is revoked. With one host down, the refusal took 10 s.
- No page warned that a match which is cancelled before it starts has the result `no_show`, like a forfeit.
- The guide did not say that `dev` offers neither TLS nor UDP, or where to import `Trust` from.
- The C package did not say how to run its example. Neither it nor the C# one said that the example never finishes.

Two faults remain. The API ignores `?limit_s=` on a pause instead of refusing it, so that pause gets the default limit.
And while a Rust client was being refused a revoked pass with one host down, `last_error` said only that an edge had
hung up, though the failure that followed named the ticket.
