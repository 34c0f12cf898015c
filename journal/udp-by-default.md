# UDP by default

**The problem.** UDP copes with loss far better than TLS, yet `Transport::Auto` never chose it. An independent review found
nothing wrong with its cryptography, but three ways to harm other clients, and a fallback that multiplied dials under load.
We ran the review's attacks before and after, on three hosts on a busy machine.

| Attack | Before | After |
|---|---|---|
| 90,000 connections without a ticket, each with one byte at the end of its window | 90,020 held, and 3,088 MiB | At most 1,111, and 35 MiB |
| A player withholds acknowledgements, and then sends 10,000 a second | 5,132 packets in flight; bystanders' gaps of 1,214 ms | 128 packets; 105 ms |
| 200,000 forged packets a second, against TCP joiners with higher addresses | 0 of 10 joined | 10 of 10, and also at 369,000 |

## The three holes

**Closing connections were counted nowhere.** Only a shortage of descriptors evicted them, and UDP uses none. The review
proposed keeping ticketless ones in the admission gate. But one valid pass can displace itself for ever, and would have filled
the table in the same way. So all lingering connections have one limit, and those that never had a place go first. An eviction
now frees the transport's state at once, where it used to wait 30 s more.

**An acknowledgement cost the packets in flight times its ranges.** The first is now capped, and the second is a binary search.
We expected to need a meter for packets as well, and did not build one: at 150,000 acknowledgements a second, bystanders' longest
gap was 106 ms with 128 packets in flight, and 117 ms with 20. The rest of a packet's cost is that of receiving it, which a meter
cannot save.

**The gate broke ties by address.** Always evicting unverified callers first would have let a flood of idle TCP connections shut
out every first UDP packet. So whichever kind holds more places loses one, and a tie between addresses goes against the older.

## When to try TLS

Each dial used to start TLS after 300 ms of silence. But a silent edge is far more often dead or busy than firewalled, so every
redial of a dead machine made a TCP connection too. The question is whether UDP works on this client's network, and any edge can
answer that. So the session now keeps the record, and tries TLS only when no edge has been heard
([the rules](../docs/operating/network.md#udp)). It also gives up on UDP for one dial if a handshake succeeds and nothing follows,
since on such a network UDP would win every race and the client would never join.

`burst-udp.toml` ran for 60 s at a twentieth of its size, with 3,890 players and one machine without power for 25 s. The runs
alternated. The count is of all TCP dials in the network namespace, so it includes those of the API and between servers.

| | Before | After |
|---|---|---|
| TCP dials | 4,778, 4,891, 4,943 | 993, 1,058, 1,147 |
| Failover gap, p99 | 222, 151, 176 ms | 207, 163, 145 ms |

At this size the gaps are the same. We did not repeat the review's overloaded runs. The price is that a client whose network
drops UDP joins after 900 ms instead of 300.

## A second address

A socket bound to `0.0.0.0` answered from the machine's first address, so a client that had dialled another heard nothing. One
socket for each address would miss a floating address that arrives later. The server instead asks the kernel where each packet was
sent, keeps that with the connection, and answers from there.
