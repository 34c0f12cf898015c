# The edge

**The problem.** A bare relay spends 95% of its time in the kernel, on one write per client per turn. Whatever
holds the clients is therefore most of a server's cost, and it is also where a failover is seen or hidden.

Figures marked *quiet* are from an otherwise idle 32-vCPU EPYC, one run each. The rest are from a machine of the
same kind that was busy with builds, and only their ratios mean anything.

## What it keeps

- **A client is a cursor.** Its bytes are copied from the room's ring, a cached page or a cached snapshot when
  its socket can take them. A queue per client would be simpler, but one deaf reader, or 30,000 joiners with a
  snapshot each, would then decide how much memory the process needs.
- **The edge resends, not the client.** It holds each seat's unsaved inputs and recent reports, so a leader's
  death costs one trunk message per room and no connection. The price is that the edge must enforce the input
  window, and so must read catch-up turns too: a resuming player resends inputs that were saved before the
  edge ever opened the room, and would otherwise be refused for a window that is in fact empty.
- **A snapshot is fetched whole before its first byte is sent.** We meant to pass parts on as they came. But two
  players may pack one state differently, so after a failover the second half could come from another upload,
  and the protocol has no way to take half a snapshot back.
- **No timers.** A sweep visits every connection each 50 ms, a few per tick. A timer wheel would be touched on
  every turn; the sweep costs a turn nothing, took 1.3% of an edge thread in a profile, spreads spectators'
  writes evenly, and bounds the harm of any missed wake-up.
- **Rate limits stop reading** and never disconnect. Honest players burst hardest just after a failover, which
  is the worst moment to be wrong about them.
- **Silence is counted from an unanswered ping**, not from the last pong. Counted the other way, an edge that
  was itself frozen would wake to find every host dead and send all its clients away.

## Sleeping between polls

One thread wrote 50 bytes to each of 6,000 loopback sockets every 100 ms, while another read them. CPU µs per
write, three rounds:

| Wakes every | Call | µs |
|---|---|---|
| 1 ms | `send` | 9.97, 9.93, 9.23 |
| 4 ms | `send` | 8.46, 8.43, 8.57 |
| 10 ms | `send` | 8.66, 8.39, 8.39 |
| 4 ms | one `io_uring_enter` for all | 7.26, 8.40, 8.31 |

So the tick is 4 ms: all the gain is there, for 2 ms of delay on average. We expected more of io_uring, and left
it out. It saves the system call, and that is not the cost: in a profile of `steady.toml`, 86% of an edge
thread was in the kernel, and 70% was inside `tcp_sendmsg`, missing the cache on sockets last touched 100 ms ago.

mimalloc with huge pages saved 1 to 2% of server CPU at 2,000 matches (82.7 and 81.7 µs against 84.4 and 82.5, run
side by side) and raised resident memory from 184 to 329 MB. Without huge pages it is now used: see [cpu.md](cpu.md).

## Direct connections against gateways

`steady.toml` for 12 s at deac3a1, *quiet*, with the bare relay run in between:

| Clients connect to | Matches | Server µs per match-turn | Command p50, p99 ms | Memory, MB |
|---|---|---|---|---|
| the bare relay | 1,250 | 48.3 | 50, 99 | 3 |
| their leader's host | 1,250 | 76.0 | 63, 114 | 137 |
| three gateways | 1,250 | 87.1 | 62, 112 | 186 |
| their leader's host | 3,000 | 70.2 | 67, 120 | 281 |

The edge threads took about two thirds of the 76 µs, which is what the whole relay takes. Gateways cost 15% more,
since a room's players were then spread over more edges, and each needed its own copy of the turn. They add no delay,
because a host's own edge reaches it over a trunk too. What they buy is that a host's death reconnects nobody,
and that crowds can be carried away from the replicas. So they are optional: direct for a small cluster, and
gateways for a large audience.

`final.toml` passed at the first try, *quiet*: all 30,000 viewers joined from a snapshot with a p99 of 23 ms, the
players' command p99 was 112 ms, no gateway thread was over 29% busy, and all servers together held 300 MB.
