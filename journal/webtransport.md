# WebTransport beside the WebSocket

## The problem

At 30 turns a second on an 80 ms path that loses 5% each way, a command's p99 was about 490 ms in Chromium, three times
the native client's. TCP holds every turn behind a lost packet. The aim was 1.2 times native UDP, a host's death under 500 ms,
and no join or failover made slower where UDP is blocked.

## Three designs

Only the last was built. The others were rejected by reasoning, and have no figures.

| Design | Why not, or why |
|---|---|
| Our whole UDP stream inside QUIC datagrams | Acknowledgements, retransmission and congestion control would be ported to TypeScript, and run under QUIC's own congestion control. |
| A transport of its own: a QUIC stream, with copies of its tail in datagrams, raced against the WebSocket | It needs one connection, and no TCP. But a lost handshake packet lets the WebSocket win on just the paths that need datagrams, so the client would have to move again. UDP that stops in a match would cost a failover. Passes would need a certificate's hash that survives restarts, and `Move` has no room for one. |
| **The WebSocket stays, and datagrams carry copies of its bytes** | Nothing waits for QUIC, so it cannot slow a join, a failover or a turn. Passes, tickets, shares, the cores and the SDK's route are unchanged. |

There is still one stream, so no turn can overtake a notice. The price is two connections for each client, each byte sent
both ways, no WebTransport without a WebSocket, and no help for snapshots or for turns over 4.8 kB.

## The library

`quinn` runs QUIC, on the rustls and tokio that we have. The first build used `wtransport` above it. Its driver has dozens of
assertions about streams that a stranger can open, and a panic aborts a host. We saw none fail, but replaced it with
`web-transport-proto`, of which only the request's parser sees a caller's bytes. A host's memory for each player fell from about 100 kB to between 61 and 74.
Processor time did not change. `wtransport` remains as the tests' independent client. `web-transport-quinn` would have changed rustls's features for every crate.

The floor of ten packets under the congestion window comes from arithmetic. We did not measure without it.

## Latency

`scripts/browser-loss --runs 1 --seconds 26`, three times, with Chromium 156 on eight cores of a machine whose other cores and disk were busy.
Each run has about 1,000 commands. Times are in ms.

| | Command p50 | Command p99 | Longest gap when the leader freezes | Bytes for each turn |
|---|---|---|---|---|
| Native UDP | 119, 120, 123 | 152, 156, 151 | 170, 111, 111 | 198, 196, 199 |
| WebTransport | 115, 116, 136 | 140, 142, **210** | 132, 124, 164 | 473, 378, 463 |
| WebSocket | 227, 228, 224 | 527, 492, 433 | 161, 192, 197 | 145, 126, 133 |

The third run is 1.39 times UDP's. In it the hosts counted turns as late before sending them, which they did in no other run of WebTransport or UDP.

The first build, unoptimised, had a p99 of 139 to 165 ms in twelve runs, and **477 ms in one.** That one sent as many bytes as the rest, so its sessions were open.
We suspect a stall of the disk, but had not recorded that. The script now does. We also do not know why the bytes come in two levels.

One run each:

| Path | p50 and p99 with WebTransport | Without |
|---|---|---|
| No loss | 112, 132 | 116, 136 |
| No loss, and the server's UDP blocked | 116, 135 | |
| 5% loss, and the server's UDP blocked | 232, 542 | As above |
| 1% loss, and the WebSockets' TCP blocked both ways for 20 s | 116, 136 | |

## Cost

The edge's example `browser_crowd` played 2,400 sessions at ten turns and 2.5 inputs a second, on loopback with unencrypted WebSockets. Three hosts had one core each,
and 24 native players shared them. All 719,000 copies matched the WebSockets' bytes. One run:

| | µs for a player's turn: edge, QUIC | Bytes | Native command p99 |
|---|---|---|---|
| New paths, with every turn copied | 9.6, 37.1 | 225 | 111 ms |
| Paths that have proved clean | 9.2, 20.2 | 117 | 111 ms |
| The same, with 200 addresses making handshakes at each host | 9.5, 54.1 | 118 | 111 ms |

Each host answered 430 of those handshakes a second. In the first build they moved the p99 of the gap between copies from 108 to 110 ms.

We first copied every turn on every path, guessing that a copy would cost about 20 µs. It costs 37, in a flat profile with a third in the kernel.
So a clean path now gets one a second, and TCP's own retransmissions, which the edge reads every 5 s, also end that. A path's first losses are therefore unprotected.
The 20 µs that remain include the browser's own copies, and waking the session for each write. Both could be cut.

## Taken into the main line

All of the above was measured on a branch that was not released. When it was taken, the SDK had become [one client](one-client.md), and three things changed.

- Both ends now run one `Copier` and one `Merger`, in the protocol's crate. They no longer borrow the UDP transport's parts, which do not compile to WebAssembly.
  A path is either clean or not, and a browser too sends only a copy a second on a clean one.
- Timelines count such a player as `websocket`, so no stored format changed.
- The example `browser_crowd` was left behind, so the costs above were not measured again.

One run of `scripts/browser-loss --runs 1 --seconds 20`, with debug builds on a busy machine (load 100 on 32 cores), and about 750 commands each:

| | Command p50 | Command p99 | Longest gap when the leader freezes | Bytes for each turn |
|---|---|---|---|---|
| Native UDP | 124 | 159 | 112 | 119 |
| WebTransport | 124 | 163 | 264 | 335 |
| WebSocket | 232 | 520 | 192 | 94 |

## Not tried

Firefox and Safari, a real network, a QUIC thread at its limit of sessions or of time, and a certificate's daily renewal in a running node.
