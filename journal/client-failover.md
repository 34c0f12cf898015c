# How a client gets past a dead edge

*Partly overtaken. Players now also keep a second connection: see [standby.md](standby.md) and [pushed-turns.md](pushed-turns.md).*

**The problem.** A player may wait one period + 2 s for a turn, and an election needs most of that when
the edge was also the leader. A machine that loses power sends no reset, and a frozen one even completes
TCP handshakes, so neither an open socket nor a successful `connect` says anything.

**What the SDK does** (`crates/sdk/rust/src/route/`). After `silence_ms` + 50 ms + the round trip + four
times the jitter, it dials the next edge, and another every 250 ms until one says anything. It keeps the
old connection until a new one is welcomed, so a false alarm costs a handshake and no turn. That is what
lets the limit be tight.

**Measured.** Three hosts on loopback, an unoptimised build, a busy machine (load average 29), 10 turns a
second; two C players whose edge is the victim. The longest time between two turns played, one run each:

| Fault | TCP | TLS | WebSocket | UDP |
|---|---|---|---|---|
| A follower is frozen | 464 ms | 472 ms | 472 ms | 467 ms |
| The leader is frozen | 469 ms | | | |
| A follower is killed | 104 ms | | | |
| The leader is killed | 103 ms | | | |

The fault came at a fixed time after the start, so it may have fallen at a lucky point in the period. These
are two clients; a crowd's figures are the league's.

## Traps

- **A client can displace itself.** Every `Hello` takes the seat, and one that was abandoned in a frozen
  machine's socket buffer arrives when that machine wakes. Treating `Displaced` as final would drop an honest
  player; always retrying would let two real devices fight for ever. So the client counts the attempts that it
  abandoned, up to 8 and for 10 minutes, and each pays for one retry. A new process gets one for its first
  30 s, for what its predecessor left behind. The price: soon after a failover, the older of two real rivals
  can win. Numbering `Hello`s would be exact, but needs the leader to remember a client's identity.
- **Racing makes a burst worse.** While an election runs no edge can welcome anyone, so each client would
  dial all of them. An edge therefore says `Alive` before `Welcome`, which holds the race back for 1.5 s.
- **One edge's refusal is not the cluster's.** A host whose clock is an hour ahead calls good tickets
  expired. The client gives up only when all edges have refused, or they have had 10 s to differ.
- **Our own stall looks like silence.** The first version trusted its owner to hand over events before
  timers. A process with thousands of sessions may not, so the sockets now try a read before they accuse an edge.
- **A snapshot can skip an acknowledgement.** An input sent just after `Welcome` could land in a turn that
  the snapshot then covers, and would be reported lost. Inputs wait until the stream has begun.

## Uploads

A snapshot shares its connection with inputs, and the kernel would queue megabytes in front of them. No fixed
rate suits both a data centre and a home uplink, and the session cannot see a socket's buffer. So a `Ping`
follows each 8 KiB, and the window grows only while answers come within 15 ms of the best round trip, allowing
for jitter. The first version could shrink to one chunk a round trip, which above 250 ms is less than the
32 KiB/s that a room demands; its floor now follows the round trip. This is tested in simulated time only: no
real slow uplink was measured.

## Cost

`session_benchmark`, an example in `crates/sdk/rust`, puts 36,000 turns through a session: 450 to 520 ns each on
a busy machine, chain check included, and 1 KB a session before its buffers.
