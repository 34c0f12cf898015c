# Measuring what players feel

**The problem.** The smooth share existed only in the load tester. An independent review killed two of three hosts, and a match froze for 164 s.
Its replay showed nothing, no metric counted it, and a browser on 5% loss left no trace either.

## Who knows of a stall

| Option | Why not, or why |
|---|---|
| The edge infers it from acknowledgements and `TCP_INFO` | Not built. A UDP client acknowledges up to a second late, repeats mend most losses unseen, and over TLS a standby at another edge may have brought the turn in time |
| The edge times its own writes | It sees only the servers' faults. Kept for lateness, for blame, and for clients that report nothing |
| **The client reports its stalls** | It applies the load tester's own function. A report shares the next packet, and a smooth minute costs no byte |

A client can lie. It can spoil only its own minutes, and a stall is the servers' only if they saw a late turn, a failover or a silent edge at that turn.

**The leader adds up, and not the edges.** The first plan counted at each edge. But a player with a bad line changes edges, and would have had its minute counted twice.
And in a freeze the edges send everyone away within 1.2 s, so the edge that later hears of the stall has never seen the match. For the same reason,
replicas count the matches that stand still. A cut-off replica cannot tell itself from the last survivor, so the gauge has a label for the group, and the least holds.

## Agreement

`scripts/wire TRANSPORT --path internet --loss L --matches 60 --seconds 115 --ramp-s 0 --live`: 600 player-minutes, a round trip of 80 to 100 ms, one run each.

| Transport | Loss each way | Load tester | Live | Live loss | Live round trip |
|---|---|---|---|---|---|
| UDP | 3% | 97.8% | 97.8% | 3.0% | 96 ms |
| UDP | 5% | 91.2% | 91.3% | 5.0% | 96 ms |
| TLS | 0.05% | 76.8% | 76.8% | 0.05% | 95 ms |
| TLS | 0.3% | 45.8% | 45.8% | 0.31% | 96 ms |
| TLS | 2% | 32.8% | 32.5% | 2.0% | 97 ms |

None of those minutes was put down to the servers. With no loss both gave 100% on both transports. On an overloaded machine, UDP at 5% gave 24.4% and 23.8%.
Most of that was put down to the servers: when all of an edge's players lose packets together, it takes itself for congested.

**They must look at the same minutes.** With players joining before the measured time, TLS differed by 5 to 9 points. A player's first loss nearly always stalls
it, and the SDK then doubles its turns, so stalls crowd into the first seconds. A minute that had turned rough just before the measured time was not in the counters' rise.

## Where the timeline lives

| Option | Why not, or why |
|---|---|
| The leader's memory | Every failover and drain would wipe it |
| The Raft log | Every checkpoint would write all timelines again, and turns would wait behind them |
| **Every replica's memory, with copies that merge** | It outlives a restart of each host in turn, and any survivor serves it during a freeze. A power cut of all three loses what came before |

A seat has at most 64 spans, 16 connections and 16 stalls. A bad day of 160 seats encodes in under 1.5 KB a seat.

The simulator found two ways in which it invented stalls:

- A restarted leader does not know since when its match has waited, so a survivor notes that. A replica that was only cut off notes the same. Its note was first
  matched to any leader that began within 32 turns, which at a low rate is a long time. It is now half a second of turns.
- A leader that wakes from a freeze reads old acknowledgements, saves a turn that its successor served long ago, and took the time between for a stall. Such notes now
  wait until a later turn is saved. The first oracle missed this, since it counted turns that were closed, and had to allow for many.
