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
