# The raw sender

## The problem

A turn is one small packet for each of many addresses, so nothing in the kernel is shared between two of them. `sendmmsg` was 41 to 43% of an edge thread's time.

## What each way costs

A loop of bursts of 640 packets of 70 bytes, behind a veth pair whose far end is received on another core. Two runs of each, in turn, on reserved cores of a busy machine.

| Sender | ns a packet | Verdict |
|---|---|---|
| UDP, `sendmmsg` | 2,425, 2,368 | The default |
| One connected UDP socket | 1,967, 1,894 | Not built. It would take a socket for each client, and those are cold: a prototype gained nothing |
| `AF_PACKET`, `sendmmsg` | 1,463, 1,427 | **`packet`** |
| The same with `PACKET_QDISC_BYPASS` | 1,441, 1,392 | Too little to lose the queueing discipline for. A veth has none, so a card may differ |
| `PACKET_TX_RING` | 2,975, 2,785 | We had expected it to win. Our guess is that veth copies the ring's pages again |
| The same with a `virtio_net_hdr` that has the frame copied at once | 1,446, 1,377 | No gain |
| `AF_XDP`, copy mode | 1,177, 1,092 | **`raw`** |

So `AF_XDP` saves 0.3 µs a packet over `AF_PACKET`, or 1.6 µs a match-turn. It stays. `AF_PACKET` stays too, since it needs no queue, and keeps the priority of hosts' own packets.

In the real server the kernel's sending fell from 43% of an edge thread to 19 to 23%. These are three runs of `scripts/wire udp` with 1,250 matches on a quiet machine, in µs a match-turn.

| Sender | The whole server | Its edge threads |
|---|---|---|
| `socket` | 69.1, 67.9, 66.3 | |
| `packet` | 48.5, 47.9, 43.0 | 34.9, 34.0, 31.5 |
| `raw` | 44.1, 44.5, 42.0 | 31.2, 31.2, 29.2 |

The aim was a quarter of the 81 µs of `d10dfc9b`, and **it is missed by a factor of two.** An edge thread with `raw` still spends about 22% of its time in the kernel's sending, 6% in its receiving,
25% in the transport with its cipher and copies, and 3% on frames. The floor for the whole server is about 10 µs.

With 200 matches we flushed the neighbours, changed the MTU and a route, and took the link down for 300 ms. The sender went on, and the outage cost what it does the socket: a command p99 of 298 and 309 ms, against 370.

## The design

- **Ask the kernel for each route.** A copy of its table would have to follow rules, several next hops and IPv6's choice among routers. One `RTM_GETROUTE` for each client's address gets all of that right.
- **Ask on another thread,** since some of those calls take the lock that all of the network's configuration shares. The edge only tries the routes' lock, and uses the socket if that is held.
- **Keep a route until its new one is known.** Forgetting them on each change would double the cost of sending whenever a route flaps.
- **Send one packet a second through the socket,** for each next hop. The kernel checks only neighbours that it has packets for, so it would never notice a gateway's new address.
- **Look up only verified addresses,** so that forged handshakes fill no table.
- **Copy mode only.** Zero copy would take a receive queue from the kernel, and we have no card to try it on.

## What went wrong

- `etherparse`'s `PacketBuilder` moves large structures. `memmove` was 10.7% of an edge thread with it, and 5.0% with the headers built one by one.
- A test showed that IPv6 turns to another router when one does not answer, and announces no change of route. The sender then stayed on the socket. A hop that fails now has its paths looked up again.

## What is left

A packet costs 1.1 µs in the loop, and 1.3 to 1.7 in the server on the busy machine. About a third of the loop's is allocating a buffer that another core last freed, and a fifth is steering it to that core, which a card would not need.
Only zero copy avoids the first. Receiving is unchanged, at about 1.1 to 1.4 µs a packet besides its interrupt. To take that past the kernel needs an XDP program on the device, which we did not try.
