# Failover: who stands, when, and when the next turn may close

*Partly overtaken. Hosts now notice a dead leader by their own heartbeats: see [failure-detection.md](failure-detection.md).*

**Problem.** A silent failure may cost a player 2 s, with an aim of 500 ms, and a fault-free evening must
have no election. That budget covers noticing, electing, reopening feeds and the next turn.

## Timers of our own

The `raft` crate is never ticked. Its random timeouts put 2% to 10% of elections over 2 s in the figures
we started from, and ticking 9,000 groups every 20 ms would be work for nothing. Each group has one deadline:

- The first in line stands after 370 ms of silence, three missed turns, and the second 100 ms later. The
  line is the order of the voters, which placement keeps even over the cell.
- It asks for pre-votes first, and a replica that has heard its leader in the last 250 ms ignores it. So
  one follower with a bad link unseats nobody.
- A connection that is reset needs no timeout: the first in line stands at once.
- A process that finds it has stood still for 200 ms concludes nothing from silence for the next 150.

Failure detection for whole hosts, and not for groups, was considered. A group at 10 turns a second sends
something every period anyway, and a host can be alive while one of its groups is stuck. It was
[added later](failure-detection.md), and these timers are now the fallback.

## A new leader need not wait a period

The design had a new leader wait a full period, so that no turn is early (P9). But every turn in its log was
closed before it *received* that entry, and a turn that is not in its log will never be seen. So the next
turn is due one period after the last one arrived. After a silent failure that is at once, and after a
handover it is the old beat: draining a host costs no hitch at all.

The first version kept one arrival time for the whole group, so a room at 1 turn a second lost up to a
second whenever it shared a group with a faster one. The simulator found that; it is now kept for each rate.

## A period is not quite a period

On 100 VMs, two matches of one group were found 5.0 to 5.6 ms fast, each by one bot's own clock. Nothing on
one machine could have shown it. The likely cause is that clocks differ in rate: sampled matches crept by about
10 parts in a million against their players, which over five minutes is 3 ms on top of the grid's 4 ms of slack,
and over an hour would be 36. Each period is now one part in 4,000 longer. On the same 100 VMs
and load, P9 then went from 15,298 breaches to none. Their wall clocks were also set between the two runs, which
can explain only the 7,019 that `check-history` found; the rest were by a bot's own clock.

## A slow disk stalls nobody

The crate hands out only entries that the local disk has. We read the commit index ourselves, so two
followers save turns without their leader's disk, and the handover that follows is in no hurry.

## Grids that collapse

Lost time is never repaid, so a 100 ms stall moves every group's grid to the same instant, for good. The
`Spacer` spreads them again. It took three tries.

1. Hold each group back until the one before has had its share. A busy thread then closed one group a pass, and the
   worst match in `burst.toml` closed only 60% of its turns.
2. The same with 20 ms of credit, and gaps that fill half of the period (until 2d7b2af). A fifth of a host's groups
   could then stay bunched for good, and all of them could sit in half of the period, where an edge thread that is 60%
   busy on average is more than full.
3. **Never hold a turn that is due, but move the next one.** A group that closes books a stretch of the next period,
   and gives way by up to 4 ms if that is taken. The stretches fill four fifths of the period. Each rate has its own
   book, since grids of two rates would push each other for ever.

The third came with other changes, on a noisy machine, so we have no figure for it alone. Its tests show that 40 bunched
groups end up 2 ms apart and then lose no more time.

## A lost packet on a trunk

On VMs, one path between two machines would stall for 300 to 700 ms now and then, and break P10. We had not traced it.
So we logged every slow pass, sync and feed, pinged between the machines, and sampled TCP's counters. No thread, disk or
VM stood still. One stall of 270 ms came in the second in which the sender's count of timeouts rose, and the two machines
of another had both lost a packet twice. Linux waits 200 ms to resend, and then 400.

Trunks now ask for 50 ms, and no doubling. Two cells of three VMs ran side by side for a minute with 2% of all packets lost, once:

| | Command p99 on each machine, ms | Longest gap, ms | Smooth player-minutes |
|---|---|---|---|
| As Linux has it | 152, 143, 139 | 358 | 36, 62, 100% |
| **50 ms, not doubled** | 125, 124, 128 | 199 | 100, 100, 100% |

Wrong guess: that BBR, the machines' default, paced live turns behind a page of old ones. Its rates were gigabits a second,
and the longest stall, of 600 ms, came in a cell that we had switched to CUBIC with a 50 ms wait that still doubled.
A path that is dead for 250 ms needs [a second path](second-path.md).

## On separate machines

Six one-core VMs held 450 matches, with 2,450 bots on three more over TCP, for 230 s, at commit 80164ce. One
run; the report is [benchmark-results/6-hosts-real-faults.json](../benchmark-results/6-hosts-real-faults.json).

| Fault | Players hit | Longest gap, ms | Bystanders' longest, ms |
|---|---|---|---|
| Power cut, made silent by a partition | 389 | 539 | 137 |
| Partition | 437 | 533 | 160 |
| One-way partition | 562 | 570 | 159 |
| Disk capped at 15 operations a second | 695 | 115 | 115 |
| Machine destroyed, its replicas remade, a new one added | 617 | 595 | 144 |
| Power cut of all six, for 12 to 13 s | 2,167 | 14,542 | |

All 1,127,976 inputs arrived once, no client was dropped, and there was no unplanned election. The gaps of
530 to 600 ms are those of players whose edge died too, so the aim of 500 ms is missed by a little.

`check-history` held everything but P10. Seventeen seconds before the first fault, the sampled players of
three matches on one bot machine waited 480 ms for a turn, while that machine's other matches and those
matches' other players went on. That looks like one path between two VMs stalling; it was not traced.

## 20,000 clients at once

One 8-core VM led 3,000 rooms and held 20,000 UDP clients, in a host and a gateway. Two like it stood by, and
the bots were on four 4-core VMs. Then it was cut off and its power was cut.

| Run | Reconnects | Longest gap | What had changed |
|---|---|---|---|
| 1 | 19,896 | 3.8 s | |
| 2 | 19,372 | 3.5 s | Nothing that mattered: it was run for the profile |
| 3 | 20,471 | 1.39 s | The SDK's fix below, and three bot threads to a VM in place of two |

The servers were never the limit: their edge threads peaked at 3 of 8 cores. The bots' threads were
saturated for 2.5 s, and each bot had abandoned about one handshake. A handshake that waited 250 ms behind
2,500 others made the SDK dial a second edge, which doubled the queue that it was waiting in. Now an edge that
has answered at all, as a frozen one cannot, is given longer, and almost no handshake is abandoned. Real
players do not share a thread, but they do share the edge's queue, and would have done the same to it.

Two things changed for run 3, so it does not say how much each gave. It held P8, and broke P10 in start-up:
sampled players were up to 361 ms between turns while the one VM sent 200,000 packets a second through its
tunnel. Over TCP that tunnel could not carry 20,000 clients at all, and most had left for the other two VMs
before any fault, so there is no TCP figure.
