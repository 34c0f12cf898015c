# Peak load, after the new data path

**The question.** The edge, the datagram path and replication had all been made cheaper, and `zone` and `regions` had been mended since they missed. Which rows of `scripts/acceptance` hold now?

## Every run

Each row ran once, unshortened, at 5f75b7e2, on 32 virtual cores that ran nothing else. The first three ran at the same time, on 12, 4 and 16 of them, and the rest followed in this order.
*Waited* is the time that all 32 together waited for real cores. Other times are in milliseconds. **`cold-three` was not run,** since the machine's time was up.

| Row | Waited, s | Gap p99, max | Bystanders' gap, command p99 | Whole run's command p99 | Promises broken | |
|---|---|---|---|---|---|---|
| `zone` | 0.8 | 223, 225 | 130 | 112 | None | held |
| `regions` | 0.7 | 650, 659 | 130 | 252 | None | held |
| `armies` | 0.7 | 178, 179 | 130 | 47.8 (bound 63.3); ordinary matches 110 | None | held |
| `burst-udp` | 10.9 | 283, 327 | **283**, **206** | 117 | None | missed |
| `teams` | 0.5 | 217, 220 | 130 | 43.7 (63.3); 109 | None | held |
| `burst-tls` | 1.5 | **764**, **1,057** | **310**, **232** | 213 | None | missed |
| `action` | 0.3 | 151, 152 | 130 | 29.6 (46.7); 110 | None | held |
| `cold-udp` | 375 | 1,740, 1,783 | 347, 254 | 218 | **P10**, 13 times | missed |
| `cold-tls` | 173 | 1,928, **2,013** | 296, 252 | 219 | **P10**, 4 times | missed |

- **`zone`** had gaps of 188 and 225 at its two losses, and 141 after a return. **`regions`** had 659, 622 and 536 at its three faults.
- **The large matches** had [all missed](seats.md#at-full-size) on a machine whose cores waited for minutes. Both the code and the waiting have changed, so we cannot say which mattered.
- **`burst-udp`** misses only at the fault. Commands had a p99 of 206 in the five seconds that held it, and of 114 to 126 in all others. The bots were then at most 34 late, so most of that is the servers'.
- **`burst-tls`** is slow before the fault: 16 of its 18 such spans had a p99 of 200 to 218. Its cores hardly waited. One period too many suggests edges that write turns in pairs, but we read no counter, and traced no command.
- **The cold rows** are far from the aim of 1 s. Their cores waited so long that they do not show what a quiet machine would do. The four breaches that we read were 251 to 297 behind, and 8 to 32 s after the fault.

The servers used 93 µs for a match-turn in `burst-udp`, and 107 in `burst-tls`. On loopback that includes the receivers' half of the kernel.

## 160 seats on a lossy path

One match at 30 turns a second ran for 15 s behind `scripts/wire udp --path internet --loss 1`, at about 05d5d34a with no LTO, on eight reserved cores of a busy machine.
All 72,000 inputs arrived, nobody was dropped, and the bots were at most 11 ms late. But **P10 broke four times.** Players were 282 to 322 ms behind in the three that we read, of which two were five seconds into the match.
Commands had a p99 of 230 ms, and 86% of player-minutes were smooth. [The run before](seats.md#at-full-size), on a quiet machine, broke nothing, and had 142 ms and 100%.

A player got 3.0 KB for each turn, against 4.4 then, so fewer turns were duplicated. The p99 rose from 140 to 234 after the first five measured seconds. So the edges may have stopped sending duplicates, or seen a queue in the script's relay. We checked neither.

**A wrong guess** was that turns which now share an acknowledgement were to blame. Of 1,000 simulated players, six fell seven turns behind with that change, and seven without it.

**It is no regression of the new data path.** Ten more runs of the same command alternated two builds without LTO.

| Build | Machine | Command p99, ms | Breaches | KB a player-turn |
|---|---|---|---|---|
| 3b64d74d | Building beside it | 226 | 2 | 3.4 |
| 3b64d74d | Nearly idle | 144, 144, 144, 144 | 1, 0, 0, 0 | 4.4 |
| d07bd859 | Nearly idle | 137, 137, 137, 139, 139 | 0, 1, 0, 0, 0 | 4.4 |

Both slow runs were on a busy machine, and both sent fewer duplicates. Our guess is that the pacer takes a stall for congestion. We did not read these breaches.
