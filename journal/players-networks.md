# Players' own networks

## A network that the player has left

A phone left its Wi-Fi, and 2 s later had a line with only IPv6 and NAT64. The SDK kept the name's IPv4 answer for 30 s, which is also when the player is dropped.
So we looked for everything that the SDK learns on one network and believes on the next.

| What it kept | Now |
|---|---|
| A name's addresses, for 30 s | It looks the name up again once all of them have failed, at most once a second. |
| A lookup that hangs on the dead network, and kept any other from starting | Later lookups run beside it, up to eight. |
| That an IPv4 address needs no lookup | After it fails, it goes to `getaddrinfo`, where Apple's systems translate it. The standard library never passes an address on, hence the `dns-lookup` crate. |
| The same, on Linux and Windows, whose `getaddrinfo` translates nothing | If no address has a route, the SDK learns the gateway's prefix from `ipv4only.arpa` (RFC 7050). |
| The TLS fallback's address, if it has a name of its own | It counts as failed with its dial. |
| That UDP stalls, for ten minutes | That ends when this machine would send to the same edge from another address. |
| A long round trip, which lengthens the waits between dials | No attempt runs alone for over 6 s. |

These are single runs between Linux network namespaces. A second address of the hosts stood in for the gateway. **Nothing was run on Apple's systems or on Windows.**

| From the new network to the next turn | Before | After |
|---|---|---|
| A name, over UDP, after 2 s offline | 32 s, and dropped | 0.7 s |
| A name, over TLS, with no time offline | 27 s | 0.7 s |
| An IPv4 address, over UDP and WebSocket | Never, by the code | 1.1 and 0.9 s |

## Somebody else's upload

A player's uplink gained a queue of 2 s within 4 s, and lost nothing. With BBR on the server, late acknowledgements held turns back, and the SDK gave the connection up.
The edge and the Rust SDK now choose CUBIC on Linux. A process without privileges may use only the algorithms in `net.ipv4.tcp_allowed_congestion_control`. On our BBR machine those were BBR and Reno, so Reno is the second choice.

| Server, client | Runs | Longest wait for a turn, s | Connections given up | Pauses |
|---|---|---|---|---|
| Before: BBR, Node with BBR | 3 | 2.0 to 2.3 | 2 | 2 to 4 |
| CUBIC, Node with BBR | 3 | 1.2 to 2.3 | 0 | 1 or 2 |
| Reno, Node with BBR | 1 | 1.0 | 0 | 1 |
| CUBIC or Reno, the Rust SDK over TLS | 2 | 0.11 | 0 | 0 |
| UDP | 1 | 0.11 | 0 | 0 |

- **A browser's own algorithm is not ours to choose.** With BBR there, its commands took 4 to 5 s, and the waits in those rows are pauses of the whole match.
- **A queue that appears at once** looks like an outage of the uplink. Over UDP the game was told of one interruption, and no turn was late. Over TLS it was told of three, and waited up to 1.4 s.
- **The price is a download on a lossy path,** on machines that had BBR. 2 MB at 80 ms and 1% loss took 1.1 s with BBR, 4 to 11 s with CUBIC, and 3 to 12 s with Reno, in three runs each. With no loss all took 0.9 s.
  We did not try BBR for only as long as a snapshot is being sent.
