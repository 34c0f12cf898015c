# What TLS costs a turn

*Partly overtaken. Records are now handled without the library's buffers: see [tls-records.md](tls-records.md).*

**Problem.** In `burst.toml`, TLS cost 3.5 cores more than TCP, on a machine that had none to give. A profile showed little
cryptography. The time went in waiting for memory: a connection is touched ten times a second, no cache holds it that long,
and on these machines a miss takes 350 to 400 ns. At 820,000 turns a second, each pointer followed costs 0.3 cores.

## Options

Builds ran side by side on one machine, so that they met the same noise: 3,500 matches over TLS, for 15 s. Each pair is one
run. A difference of 1% is within that noise.

| Change | Servers' µs a match-turn, before and after | Bots' cores | Kept |
|---|---|---|---|
| rustls's unbuffered interface, with buffers shared by a thread. 690 MB became 612 | 116.9, 114.9 | 4.08, 4.01 | yes |
| Then asking for eight clients' memory at once, keys included | 114.9, 108.7 | 4.01, 3.89 | yes |
| The same for a leader's rooms | 115.3, 114.9 | | no |
| jemalloc, which reuses the block last freed | 122.5, 122.5 | 4.29, 4.27 | no |
| A cache of one such block for each size, before mimalloc; two runs | 104.6, 103.4; 108.6, 107.5 | 3.80, 3.75; 3.93, 3.89 | no |
| A match's players share one order of edges | 112.4, 109.6 | 3.97, 3.94 | yes |
| Full LTO and one codegen unit. The build takes 4 minutes and not 75 s | 99.9, 96.6 | 3.64, 3.54 | yes |

Old and new in turn on a quiet machine, `steady.toml` for 15 s, with the second path as well:

| | Commit | µs a match-turn | Command p99, ms | Memory, MB |
|---|---|---|---|---|
| TCP | e9e12ae | 64.0, 63.9, 67.1 | 113 to 114 | 348 to 353 |
| TCP | 01b0aa6 | 62.4, 66.3, 61.2 | 113 to 114 | 346 to 352 |
| TLS | e9e12ae | 77.5, 72.2, 76.7 | 115 to 117 | 474 to 491 |
| TLS | 01b0aa6 | 66.7, 74.6, 72.5 | 114 to 117 | 408 to 417 |

**There only the memory is a clear gain.** The medians are 2% and 5% lower, but the ranges overlap, and the gains above do not add up.
That load has one edge for each match already, and a fifth of the clients.

The cache would be an allocator of our own, for 1%. Protecting records ourselves, with keys taken from rustls, would probably
halve what is left. We did not try it: that is TLS of our own.

**In `burst.toml` TLS still costs about 3 cores more than TCP.** We had expected to halve the difference, but TCP got cheaper too,
and much of the waiting only moved into the prefetching.

## Handshakes

X25519 was two thirds of an edge's own work in a resumed handshake. One side's exchange takes 61 to 105 µs with ring, 55 with
ring's P-256, and 31 to 37 with aws-lc. So the program takes that one function from aws-lc, which also needs only a C compiler.
The SDK, built alone, does not: a game makes one handshake at a time. Bots are part of the program, and so get it too.

## Wrong guesses

- **That processors drop prefetch hints.** We had said so of the bots, and read a byte of each line instead. In batches of
  eight, hints did as well as reads, and they are safe at any address. That is how the keys are reached, which rustls hides.
- **That rustls can be run again after an error.** It may still point into the last buffer. Nine bytes from a stranger made
  the edge close the connection, and the closing panicked. Two old tests of trunks and an independent review each found it before
  it was released. The new tests had never closed a connection that had failed.
- **That a budget on plain bytes bounds the work.** Records that carry nothing cost time too, and two strangers could break P10 with
  them: key updates, then records skipped during a handshake, then empty WebSocket frames. Our first cure mended only the first. Now
  both layers let a connection send a fixed amount of overhead, and more only in proportion to what it carries.
