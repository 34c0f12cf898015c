# A transport for the internet: our own on Noise, or QUIC

## The problem

On a path of 80 ms with 20 ms of jitter, a command reaches its player in a turn within 196 ms at the
99th percentile when nothing is lost. We want 250 ms at 1% loss each way, and 350 ms at 5%. At 1%, two
commands in a hundred lose a packet on the way up or down, so the 99th percentile *is* the time of a
repair, and there are 54 ms for it. Any repair that waits to hear of the loss takes a round trip at least.

The second aim was a server cheaper than a bare TCP relay, which spends 95% of its time in the kernel.

## What was built

Both behind one interface, a reliable stream of bytes, so that the edge and the SDK would not change:

- **Ours** (`crates/transport/udp`, [docs/datagram.md](../docs/datagram.md)): a Noise handshake, packets
  that repeat what is unacknowledged, and rare acknowledgements.
- **QUIC** (`quinn-proto` 0.11.19), one stream for each client, driven by the same loop and the same
  batched socket. Once with default acknowledgements, once with the ACK frequency extension asking for
  delays as long as ours. It went only as far as the benchmark, never into the edge.

Commit `495e503` has both, and `b644dc0` removed QUIC. To repeat the comparison, check the first out and run
`cargo run --release -p ironfield-transport-udp --example transports -- loss` and `-- cpu 4000`.

## Latency

Simulated time, so the machine plays no part. 300 sessions of a minute, ten turns a second, 2.5 inputs a
second, 5 ms to save a turn. Loss is independent for each packet; real loss comes in bursts, which will
treat a duplicate 12 ms behind its original less kindly.

| | Loss | Command p99 / p99.9, ms | Minutes with no gap over 250 ms | Packets/s down / up | p99 while uploading, ms | Join with 100 kB, median ms |
|---|---|---|---|---|---|---|
| **ours** | 0 | 196 / 201 | 100% | 10.0 / 3.5 | 196 | 441 |
| | 1% | **197** / 279 | 99.7% | 18.8 / 6.5 | 263 | 459 |
| | 5% | **202** / 372 | 97.0% | 19.7 / 6.8 | 343 | 720 |
| QUIC | 0 | 196 / 201 | 100% | 11.9 / 12.0 | 197 | 454 |
| | 1% | 337 / 407 | 0.3% | 12.2 / 12.1 | 308 | 494 |
| | 5% | 464 / 619 | 0% | 13.1 / 12.3 | 474 | 841 |
| QUIC, rare acks | 0 | 196 / 201 | 100% | 10.4 / 8.4 | 196 | 454 |
| | 1% | 342 / 465 | 0% | 10.6 / 8.6 | 317 | 494 |
| | 5% | 486 / 700 | 0% | 11.6 / 9.2 | 512 | 818 |

Ours pays in bytes: 2.1 kB/s down on a clean path and 4.2 on a lossy one, against QUIC's 0.9 to 1.0.
A player who uploads without pause misses the 250 ms at 1% loss, since inputs queue behind a lost chunk.

Repeating alone was not enough. The next turn repairs a lost one 100 ms late, and a lost input may have
no successor for a second:

| Send each packet twice | p99 at 1% | p99 at 5% | p99.9 at 1% | Packets/s on a clean path |
|---|---|---|---|---|
| never | 259 | 391 | 399 | 13.5 |
| always, on any path over 10 ms | 197 | 201 | 204 | 26.9 |
| **for a minute after a loss** | 197 | 202 | 279 | 13.5 |

"Always" would have looked free in our loopback benchmarks and doubled the cost of every real player.
The rule that we kept leaves a path's first loss unprotected, which is what its p99.9 shows. A player on a
lossy path does cost twice the packets, and no figure below includes that.

## Between two machines

Three hosts on one virtual machine and 150 bots in 30 matches on another, with MTU 1500 at both ends, an 80 ms
round trip, up to 20 ms of jitter, and loss each way. One run of 60 s each, at commit `80164ce`. Each run had about
22,560 inputs, and all were delivered.

| Loss | Transport | Command p50, p99, p99.9, ms | Target for p99 | Smooth player-minutes | Longest gap, ms |
|---|---|---|---|---|---|
| 1% | **udp** | 159, **210**, 220 | 250 | 99.3% | 296 |
| 1% | TCP | 160, 396, 640 | | 0% | 724 |
| 5% | **udp** | 159, **214**, 382 | 350 | 99.3% | 299 |
| 5% | TCP | 171, 694, 1,021 | | 0% | 1,060 |

TCP also overran the 250 ms of P10 in both runs; the added lag was not declared in their records.
The simulation above had promised 197 and 202 ms for ours.

## Processor time

One server thread with 4,000 clients on loopback, kernel included, on a quiet 32-core machine. Three runs:

| | µs for a turn to five players | Packets out / in |
|---|---|---|
| **ours** | 37.8, 40.2, 47.2 | 5.0 / 1.75 |
| QUIC | 98.4, 103.0, 98.9 | 6.1 / 5.8 |
| QUIC, rare acks | 101.5, 98.3, 89.9 | 6.2 / 5.8 |

The extension saved nothing here and little at 80 ms; we did not find out why. We also did not try our
repeats inside QUIC's unreliable datagrams. That should match our latency, but it keeps QUIC's packets
and acknowledgements and still needs our stream on top.

**We chose ours.** QUIC is a standard, is far better reviewed, and reaches browsers. But its streams
miss both latency targets, at about 2.5 times the cost.

## The whole server: a miss

`steady.toml` with 1,250 matches for 20 s at commit `c9ddd62`, all three replicas counted, back to back
with the relay on the same quiet machine. Every bound held in all six runs.

| | µs for each match-turn | Against the relay |
|---|---|---|
| bare TCP relay | 44.6, 46.5, 48.6 | 1 |
| Ironfield, `udp` (trunks under TLS) | 72.7, 70.7, 71.2 | 1.5 |
| Ironfield, `tcp` (nothing encrypted) | 72.9, 72.0, 75.4 | 1.6 |

The target was 1.3 and the hope was under 1. We had guessed that batched UDP would be far cheaper than
TCP. It is not: it about pays for the encryption. In a profile (on a busy machine) `sendmmsg` is 36% of
the server, and over half of that is loopback running the *receiver's* half of the kernel on our time.
Batching saves the system call and none of that. The replica and log threads are another 35%. Five packets
a turn is the floor for five players, so what is left to gain is outside the transport, or below the socket.

The one waste in the profile was a heap of deadlines, nearly all of them stale (1.6% in `pop` alone).
It is now an array that is scanned when the earliest is due; the simulated figures above did not change.
Any gain is lost in a busy machine's noise: 92.7 µs before, 94.0 and 92.4 after. The first of those two
runs met a load average of 225, fell 290 ms behind and failed P10. The second, at 48, held every bound.

`smoke.toml` and `faults.toml` pass with `--set cluster.transport=udp`. In the latter, on a busy machine,
the longest gap in a failover was 697 ms.

## Mistakes on the way

- The first comparison gave QUIC 1,324 ms to join on a path that lost nothing. It was taking jitter for
  loss, by its default rule of three packets. The tables have that rule turned off, as it is in ours.
- The first processor runs let 5,000 clients join in 3 s. Most of QUIC's never got in, and its figures (250 to
  500 µs) were meaningless. The benchmark now joins slowly, and says so if a client is missing.
- A client with nothing to write sent the packet that completes the handshake only once. The seeded lossy
  path found that in its first run.
