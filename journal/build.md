# Two builds: one to try, one to deploy

## The problem

The README's first command took 4 min 22 s on 32 cores, as an independent review measured. Most of that was full
link-time optimisation (LTO), which runs on one core. The same binary was also the one to deploy, so every
production server contained the load tester, the demo game, and a socket through which it could be made to fail.

## What we chose

| | `cargo build --release` | `cargo build --profile dist --no-default-features -p ironfield` |
|---|---|---|
| Used for | Trying Ironfield, and benchmarks | Production |
| LTO | Thin, with 16 codegen units | Full, with one |
| Line numbers in backtraces | No | Yes |
| Bots, demo game, fault switches | Yes | No |
| Clean build | 77, 72 and 72 s on 32 idle cores | 4 min 10 s on 32 busy cores, in one run |
| Size | 30 MB | 98 MB, with its debug information |

These were measured just before the crates were rearranged (9ab5af4). The times leave out downloading the dependencies.

The alternative was to keep `--release` as it was and give the README a quicker profile. We did not, because
`target/release/ironfield` is what every script and most newcomers will build.

## What thin LTO costs

We ran `workloads/steady.toml` at half scale for 15 s over TLS, with full and thin LTO in turn. Both binaries had the bots in them.

| Round | Full LTO, µs of server CPU for a match-turn | Thin LTO | Difference |
|---|---|---|---|
| 1 | 71.3 | 73.6 | 3.3% |
| 2 | 68.8 | 69.9 | 1.6% |
| 3 | 64.5 | 66.7 | 3.3% |

Benchmarks on the release build therefore overstate a production server's CPU by about 3%, which agrees with
[tls.md](tls.md). This is a rough figure. The machine was overloaded by other work (a load of 49 to 58), the rounds differ
by more than the builds do, and in rounds 2 and 3 both builds missed the latency bound and reported violations.

## How the testing code is left out

The feature `bots` brings in the load tester and the demo game. The feature `fault-switches` brings in the control socket,
which is the only way to turn a switch on. The places that consult a switch are not conditional: without the feature, each
switch is a constant `false`. That keeps `#[cfg]` out of the code for sockets and disks, so production runs the source that was tested.

`scripts/check-dist` builds the production binary and looks in it for those commands, flags and crates. It fails on the
release binary, as it should. `scripts/test` runs only its quick form, which lints that configuration and inspects its dependencies.

Two things remain in the production build. The console still has the browser's copy of the demo game, with which it draws
matches. And the fault tests cannot run against the production binary itself, since it has no switches.

## The lint that keeps cores pure

`clippy.toml` lists clocks, sockets, files, threads and unseeded randomness, and each core denies that list. It found one
unseeded generator, in a unit test. It sees only direct uses: it cannot see what a dependency does, nor a generator made
through `Default`.

## The load tester's histogram

`hdrhistogram` was declared and never used, and we removed it without measuring it. It keeps a dense array of buckets, while each
thread of bots has a histogram for every second and population, with few buckets in use. Its different rounding would also
have changed the reports' numbers.
