# Waits on a long path, and behind one proxy

On a lossless path of 1.4 s a browser never joined: each attempt was closed after 4 s, before its handshakes had ended. Behind one proxy, a failover
past a second silent edge took 4.6 s, because a browser opens one WebSocket at a time to an address and port.

| Option | Result |
|---|---|
| Longer fixed waits | They slow every failover, and only move the limit |
| Double every wait after a failure | After an outage on a good line, every attempt then sits in TCP's own backoff |
| Add four times what the round trip has over 300 ms, and let one attempt wait longer while nothing is measured | Chosen. Below 300 ms nothing changes |

**The wrong guess** was that any answered attempt measures the path. A busy edge is as slow as a far one, so an overload then made clients wait seconds
before they raced. An attempt now counts only until the first `Welcome`. A handshake with one lost packet looks long too, so a path that seems long is pinged.

On a long path all the edges are dialled before the first has answered, and the later `Hello`s displaced the first. So the first answer ends the race there.

Behind one proxy an attempt that has not opened is closed to make way. On a long path that alone would close each one in turn for ever, so its time doubles.

The edge reads the kernel's round trip as it accepts a connection. Restarting its 5 s with each piece of a handshake would have served a caller who trickles bytes as well.

| Seconds to join, one run each | 0.7 s | 1.4 s | 2.6 s |
|---|---|---|---|
| Rust, UDP | 1.5 | 2.9 | 5.3 |
| Rust, TLS | 2.2 | 4.3 | 7.8 |
| Rust, WebSocket | 2.9 | 5.7 | 10.4 |
| Node, WebSocket | 3.6 | 7.1 | 21.1 |

None was interrupted in the next 30 s. In Chromium the failover behind one proxy took 1.5 s.
