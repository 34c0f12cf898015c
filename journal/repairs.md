# Repairs: repeats, parity or duplicates, by how much a path loses

## The problem

Any loss in the last minute made a server send each turn three times, in two packets. The target at 1% loss was half of fd37aaa1's bytes, with no loss of smooth minutes or of the commands' p99.

## Small matches

These are simulated: 1,500 minutes for each cell, in sessions of ten, on a path of 80 ms with 20 ms of jitter. Turns average 21 bytes, 45% are empty, and all schemes use [lean packets](lean-packets.md).
The commit "Try ten schemes of repair, and parity for large turns" has them all. There, run `SCHEME=4 cargo run --release -p ironfield-transport-udp --example transports -- small`.

Each cell has the bytes for a turn, the commands' p99 in ms, and the smooth minutes. A clean path takes 59 bytes under every scheme.

| Scheme on a lossy path | 0.1% | 1% | 5% | 1%, outages of 30 ms |
|---|---|---|---|---|
| 0. Before: a repeat and a duplicate | 114; 196; 94.9% | 138; 197; 99.6% | 139; 201; 93.2% | 138; 235; 79.2% |
| 1. Repeat one turn | 77; 196; 94.9% | 79; 202; 93.7% | 79; 287; 26.1% | 79; 251; 77.6% |
| 2. Repeat two | 84; 196; 94.9% | 91; 202; 94.3% | 92; 283; 24.8% | 91; 243; 76.7% |
| 3. A duplicate alone | 103; 196; 94.9% | 120; 197; 94.0% | 121; 204; 21.5% | 121; 302; 1.5% |
| 4. Parity of two turns | 109; 196; 94.9% | 129; 197; 99.7% | 130; 202; 86.1% | 130; 244; 80.8% |
| 5. Both turns in both packets | 125; 196; 94.9% | 155; 197; 99.7% | 156; 201; 99.7% | 155; 234; 83.9% |
| 7. By the rate: 1, 4, then 0 | 78; 196; 94.9% | 130; 197; 99.7% | 139; 201; 93.3% | 136; 235; 77.9% |
| **8. By the rate: 1, 4, then 5** | 78; 196; 94.9% | 130; 197; 99.7% | 156; 201; 99.5% | 150; 232; 83.1% |
| 8, with the second packet after 30 ms | 78; 196; 94.7% | 130; 197; 99.8% | 155; 213; 99.5% | 146; 212; 87.5% |

We chose 8. It spends less than before up to 2% loss. Beyond that it spends an eighth more, and has a fourteenth of the stalls at 5%.

- **Parity gains only 6%.** We had hoped for a third. But two packets' headers are 78 of the bytes, and the parity is as long as the longer turn.
- **Only dropping the second packet gains much,** and at 1% that costs 6% of the minutes. At 0.1% it costs none, but one turn in a thousand then arrives after 140 ms, where it took 53. That is the one thing that got worse.
- **The 5% of rough minutes at 0.1%** are each session's first loss, after the path has proved clean. Repeating for ever would cure that, for a third more bytes on every clean path.
- **Our first estimate of the rate counted reordered packets as lost,** so the cheapest step was hardly ever used.

## Large matches

These have 150 minutes for each cell.

| Seats and rate | Scheme | 1% | 5% | 1%, outages of 3 ms |
|---|---|---|---|---|
| 32 at 60 Hz | Before | 937; 117; 100% | 939; 163; 97.3% | 937; 118; 100% |
| | **No repeat of part of a turn** | 727; 118; 100% | 728; 160; 98.0% | 727; 118; 100% |
| 160 at 30 Hz | Before | 3,329; 134; 100% | 3,334; 190; 98.0% | 3,326; 134; 100% |
| | One packet of parity for each turn | 2,358; 134; 100% | 2,371; 207; 77.3% | 2,371; 210; 86.7% |
| | The same, over two turns | 2,358; 134; 100% | 2,372; 192; 76.7% | 2,372; 210; 86.0% |
| | **Duplicates, and no repeat of part of a turn** | 3,137; 134; 100% | 3,142; 188; 96.7% | 3,138; 134; 99.3% |

Parity looks right for a turn of several packets, and is on a path that loses them one at a time. But they leave together, so the shortest outage takes them all. No code that is shorter than the turn survives that, Reed-Solomon included.

## Jitter passed for a queue

Duplicates of a large turn stop when the path seems full. That was judged by the mean round trip, which jitter raises. It is now judged by a floor that follows a lower sample at once, and a higher one slowly.
A large turn is now also duplicated on a new path, where a small one is repeated. These are 160 players for a minute each, at 1% loss, with the turns' delays in ms:

| Round trip and jitter | p99 by the mean | p99 by the floor | Longest by the mean | Longest by the floor |
|---|---|---|---|---|
| 80, 20 | 57 | 57 | 293 | 175 |
| 80, 40 | 62 | 62 | 342 | 191 |
| 80, 60 | 130 | 87 | 266 | 239 |
| 30, 40 | 70 | 40 | 164 | 118 |
| 80, 100 | 305 | 317 | 1,584 | 1,692 |

The last path shuffles each packet among three turns, and nothing gained there. Shuffled packets count as lost, and shrink the congestion window: when losses never shrank it, p99 was 109 ms.
We kept the window's rule, since a path that polices its rate shows no queue either. Undoing a cut that proves needless was not tried.

## On real processes

`scripts/wire udp --path internet --loss 1` compared a debug build of 41de4a4f, which also has lean turns, with a release of fd37aaa1. The machine was very busy with other work. Every run is shown.

| Work | Build | Bytes for a player's turn | Command p99, ms | Smooth minutes | Breaches of promises |
|---|---|---|---|---|---|
| 15 matches of real commands, for 120 s | fd37aaa1 | 255.8 | 216 | 96.9% | 1 |
| | New | 125.1 | 216 | 96.3% | 0 |
| 160 seats at 30 Hz, for 15 or 20 s | fd37aaa1 | 3,686, 3,856 | 223, 188 | 88%, 99% | 2, 4 |
| | New | 2,703, 2,887, 3,106 | 170, 170, 142 | 94%, 97%, 100% | **3**, 0, 0 |

The first pair differs by one rough minute. fd37aaa1's bots also played on the new servers at 1% loss, with no breach.

A trace of the second large run showed nine tenths of the duplicates being sent, but 12 to 25 ms after their turn. So the known issue stays open, for busy machines.
