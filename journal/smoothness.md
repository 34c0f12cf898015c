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

**They agree only over the same minutes.** The load tester cuts minutes from the start of its measured time, and the servers from the start of each match. With players
who had joined earlier, the counters' rise over one to three minutes was mostly 2 to 9 points off, and once 23, on a busy machine. Two likely causes were not isolated: a burst of
stalls can fall in one minute of one cut and two of the other, and a minute that turned rough just before the measured time is not in the rise. A rise can also show more rough minutes than begun ones.

We then isolated it. In six runs whose players joined 13 s early, the bots logged every stall from their first turn, and we cut those as the servers do.

| Transport, loss and seconds | Load tester | Its stalls, in the servers' minutes | Live |
|---|---|---|---|
| TLS, 0.05%, 120 | 73.5% | 73.3% | 73.3% |
| TLS, 0.3%, 60 | 34.0% | 33.7% | 33.7% |
| TLS, 0.3%, 120 | 56.8% | 56.5% | 56.3% |
| TLS, 2%, 120 | **48.2%** | 64.2% | **64.5%** |
| UDP, 5%, 120 | 92.8% | 92.8% | 92.8% |
| UDP, 7%, 60 | 69.3% | 70.0% | 70.4% |

**The comparison was at fault.** At 2%, 234 of 300 first minutes were rough before the measured time, so their later stalls were not in the rise. `--live` now measures from the start.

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

## Cost

A punctual turn costs its edge and its leader one comparison for the whole room. The rest is paid for each sample, which is one in about 45 of a seat's turns. Under callgrind a sample took
about 900 instructions to note, 1,700 to answer with pings, 1,300 to send to the followers, and roughly 1,600 at each of them.

`scripts/wire`, against 3ab95a5c, in microseconds for each match-turn. The machine's other cores were busy.

| | Before | After |
|---|---|---|
| UDP, 1,250 matches, in turn | 52.0, 51.5, 51.7, 49.7 | 52.2, 51.3, 48.9, 51.5 |
| TLS, the same | 55.1, 52.4, 62.8, 60.2 | 58.6, 57.4, 64.8, 62.6 |
| TLS, 700 matches, side by side | 67.9, 64.2 | 70.3, 67.0 |

So UDP cost no more, and TLS 4 to 6% more, though the new functions are only 0.6% of a profile. Two suspects were then removed, and neither was measured alone: the leader
answered each sample at once, which cost a write and woke the edge, and each stream had grown by 24 bytes. A player-turn rose from 100.0 to 100.3 bytes, and a match-turn between servers from 116 to 124.
Side by side again over TLS, with other work's savings too, the whole build took 63.9 and 62.7, against 62.6 and 64.7.

**Timed by themselves, the meters cost 1.8 to 3.0% over TLS, against an aim of 2%.** Three 32-core machines ran 1,250 matches in turn, with and without samples, pings and the timing of fan-outs. The first had two builds, and the others a switch. UDP was not timed so.

| Machine | Without | With | More |
|---|---|---|---|
| Quiet | 80.7, 78.4, 81.5, 78.8 | 80.6, 80.8, 85.0, 82.7 | 3.0% |
| Short of real cores | 89.8, 89.3, 87.4, 89.7 | 92.0, 91.4, 89.6, 90.6 | 2.1% |
| Quiet | 74.2, 70.6, 78.8, 77.5 | 74.6, 75.1, 78.0, 78.8 | 1.8% |

About 1 µs is the replica thread's, so we guessed at misses of the cache. But on the second machine, sampling a room's seats together took 92.0 on average, and 91.4 with followers prefetching their timelines too, against 90.9. [Neither](late-at-peak.patch) was kept.
