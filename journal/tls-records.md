# Sealing TLS records ourselves

**Problem.** A match-turn over TLS or WebSocket cost about 103 µs, against 55 for the bare relay. In a profile of an edge thread
serving WebSockets, 47% of the time was outside the kernel, and little of that was cryptography. rustls allocates a buffer for each
record, queues it in another, and keeps its keys behind two pointers. tungstenite has two more buffers for each connection. All of
them are cold by the next turn.

## Options

| Design | Verdict |
|---|---|
| rustls's unbuffered interface | [Tried before](tls.md), for 2%. It still allocates each record |
| The kernel's TLS | This kernel lacks it, and it would not serve the SDK |
| rustls's interface for kernel connections | Read, not built. It needs the unbuffered handshake, which has no exporter, and hosts need one to rotate certificates. So two handshakes would have been needed |
| rustls makes the handshake, and hands its secrets to a key log | **Kept.** One path serves clients, hosts and the SDK |

We take over when the first plain bytes have come. By then rustls has had the session tickets, and holds no part of a message. What is ours is
the record format, key updates, alerts and the exporter, all on `ring`, and all tested against rustls. TLS 1.2 stays in rustls.

WebSocket frames are unmasked in place and handed on as they come, by one crate for the server and the SDK.

## What each change gained

WebSocket over TLS, 1,250 matches behind a veth pair, one profile each on a busy machine. Times were useless there, so the table has samples outside the kernel for each
sample inside it. Records and frames were measured only together.

| | Edge thread | Its TLS, WebSocket, copying and allocation | Bots |
|---|---|---|---|
| Before | 0.73 | 0.36 | 1.16 |
| Our records and frames | 0.53 | 0.17 | 1.02 |
| Then prefetching a bot's world, and inlining the sums of times | | | 0.91 |

That is about 7 µs of a match-turn, and 12% of the bots' time. Memory fell from 222 to 141 KB a match, with a few other changes in between. These builds had no link-time optimisation, so the inlining gains less in a release.

With the other changes to the data path, a quiet machine measured 93, 92 and 93 µs over TLS, against 113, 100 and 110 at d10dfc9b. **That is 0.85, and the aim was 0.6.**

## The distance to the floor

In that sitting the bare relay cost 67 µs, which is 0.61 of d10dfc9b's figure by itself. A later profile on another machine, of 71.5 µs:

| | Share | µs |
|---|---|---|
| Five `send` calls | 35% | 25 |
| Interrupts, mostly for the players' acknowledgements | 15% | 10 |
| `epoll_wait` and `recv`, for 1.5 records | 8% | 6 |
| Our TLS and `ring` | 3 to 4% | 2.5 |
| The rest of the edge, the replicas and the logs | 39% | 28 |

So TCP alone is 41 µs, and we are at 1.7 times that. The kernel's time is spread over the first touches of each socket's structures, which a program cannot prefetch.

## Not tried

- **Fewer acknowledgements.** Linux delays one by at most a round trip or 40 ms, so at ten turns a second every turn gets its own.
- **Another congestion control.** BBR is 1.3% of the profile.
- **Cheaper handshakes.** X25519 is the only large part of one, at about a third. Resuming without it would give up forward secrecy.

The bots spend half of their time in the kernel too, and 13% of it on sending those acknowledgements.
