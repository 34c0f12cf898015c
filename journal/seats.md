# From eight seats to 250

**The problem.** A set of seats was one byte, everywhere: in turns, in logs, in checkpoints and in the C header. Five against five
did not fit. Matches of up to eight seats had to keep their bytes and their clients, and format 1 was frozen.

## The encoding

All 256 values of the byte are taken, so it cannot say that more follows.

| Option | Why not |
|---|---|
| The match's size says how long a set is | Every reader of a turn would need the spec. Edges, relays and the archive parse turns without it |
| Four new events | Each event with a set would exist twice in every SDK |
| A varint of seven seats to a byte | It changes the bytes of a match with eight seats |
| **A third kind of item, which puts the higher bytes ahead of an ordinary event** | Chosen. It has one shortest form, and needs no context |

Between servers the format is the context: one byte in format 1, a length and bytes after that. Two places have no format. A report
entry in a segment has no tag, so wide suspects are a variant of their own. And the sequencer encoded a note when it made it, which
could be before the cell moved to format 2, in a record that was tagged after. Two stories failed on that, and notes are now encoded with their record.

In JSON a set is the old number if it fits, and otherwise a list. A number of 250 bits would be rounded by most readers, and a list
for all would break every backend.

## What an ordinary match pays

A set is 32 bytes and `Copy`. A set that moves to the heap when it is wide would be 16, but every use of one would have to clone it.
Values for each seat keep their first eight in place, so a small match follows no new pointer. One turn's reports are a set and one hash
until they differ, which is 48 bytes in place of 80. Counted from the types, a replica's room is about 0.7 KB larger, and a sequencer 1.3 KB. The time is measured [below](#at-full-size).

## Telling an older client

A client cannot always name version 2, since an older edge would refuse it for a small match too. It could try 1 and then 2, but an older edge
takes the ticket of seat 8 for a bad one, and the client would give up. So the ticket says which version it needs. An older client is
refused before it takes the seat. A host closes the feed of an edge that speaks format 1, whose clients then go to another.
Older clients never checked the number of seats, so they play a match of one. Older servers did, so it needs format 2.

## The rules

| Rule | Among 160 seats | Now |
|---|---|---|
| A pause needs every seat | It would never begin, or never end | More than half decide |
| A turn takes a window from each seat | 9 MB | 264 KiB, shared equally. A share always holds the longest input |
| 16 KiB a second for each seat | 2.6 MB a second to each client | The default falls above 32 seats |
| 500 flags in a turn | 750 KB | Limited by bytes too |
| While flags pile up, seats share half a turn's worth of reports | A share of 0, which holds up every honest input | The remainder rotates, and prompt reports are always taken |
| Each report compares each pair of seats | 2 million pairs for each hash turn, while one seat lies | Each turn is compared once in a tick, by sets |
| An outcome for each seat that plays on ends the match | Two liars among those who are out stop the last duel | Seats that are out, and still there, count against |
| Starts, final hashes, votes and flags wait for everyone | Each already had a timeout | Unchanged |
| A listing has 1,000 matches, and the feed 500 results | Hundreds of MB | Both count seats |

A bucket of bytes for the whole match was considered in place of a lower default. It would let one seat use what the others leave, but
`seat_bytes_per_s` would no longer be a promise.

**A wrong guess.** The first new ending was "over half of the seats in play are done". But a player who is merely out is told to call
`finish`, so that would have ended every last-one-standing game halfway.

`disconnect_pause_s` is still for each seat, so a large match can wait that long for each. `agreed` still needs every seat in play.
Both say what they always said, and `adjudicate` settles the rest.

## Turns that span datagrams

160 seats that each send an input in each turn make a turn of 2.1 KB. On a path of 80 ms that loses 1%, the first real run broke P10 (keeps the rate)
78 times, with stalls of 400 ms. Only the last packet of a burst had a duplicate, so any other waited for a retransmission, and each such loss shrank the window.

| On the simulated path, a turn's delay | 2.1 KB: p99 | 4 KB: p99 |
|---|---|---|
| Duplicate the last packet | 151 ms | not measured |
| Duplicate the burst, if the window has room | under 70 ms | 827 ms |
| **Duplicate the burst, unless the round trip shows a queue** | 58 ms | 60 ms |

The second failed because one cut of the window stops the duplicates, which brings more cuts. Parity packets would cost a third of
the bytes, but need a new packet type in every client.

On real processes with a busy machine, commands then had a p99 of 190 ms, against 161 ms with no loss. One player was 256 ms behind once, in the match's first
second, perhaps at a first loss, which has no duplicate. That run used a relay written in C. The one in `scripts/wire` could not carry 15,000 packets a second on that machine,
and commands took seconds behind it.

The load tester's history also grew with the square of the seats: 568 MB for two matches. One player now lists a large match's inputs, and the rest give the turn's digest.

## At full size

The three rows of large matches [held later](peak-load.md). These are all the earlier runs, of a1839328 unless they name d10dfc9b. They were made on a quiet machine with 32 virtual cores, but other tenants
shared the hardware beneath it. *Waited* is the time that all its cores together waited for real ones. Each figure for it spans a run of
`steady.toml` and the row that came next, so it cannot be split between them. Times are in milliseconds.

| `scripts/acceptance` | Promises broken | Matches | Gap | Command p99 (bound) | Bots' lag: p99, most | Waited |
|---|---|---|---|---|---|---|
| `faults` | P10, 42 times | ordinary | 704 | 2,470 (none) | 118, 323 | 363 s in 330 s |
| `teams` | P8, P10 and P12, 6,700 times | 10 seats | **1,312** | **558** (63.3) | 359, 667 | 1,218 s in 180 s |
| | | ordinary | **1,367** | **648** (130) | | |
| `action` | P10, 37 times | 32 seats | 242 | **149** (46.7) | 96, 269 | 622 s in 175 s |
| | | ordinary | 353 | **235** (130) | | |
| `armies` | None | 160 seats | 209 | **90** (63.3) | 32, 124 | 370 s in 211 s |
| | | ordinary | 256 | **146** (130) | | |

**All four rows missed.** In `teams`, bystanders also had a gap of 866 ms, where 500 is the bound. Only promises about time broke, and no client was dropped.
In each row of large matches, the bots' own lag at p99 is over half of the amount by which commands missed, and the ordinary matches missed too.
That points to the machine, but does not clear the servers. Those of `teams` used about 8 of their 16 cores on average.
The two breaches that were read of `faults` came at 236 s, some 40 s after its last fault, and were 253 and 276 ms behind.

One match of 160 seats at 30 turns a second then ran for 30 s behind `scripts/wire udp --path internet --loss 1`, while the cores waited 0.1 s.
It broke no promise, every player-minute was smooth, and commands had a p99 of 142 ms. A player got 4.4 KB for each turn.

**Ordinary matches may have become dearer.** The two commits ran `scripts/bench seconds=30` in turn, on two such machines.

| Machine | Commit | Microseconds for a match-turn | Command p99 | Violations | Waited |
|---|---|---|---|---|---|
| First | d10dfc9b | 65.5 | 117 | 0 | 363 s, with `faults` |
| | a1839328 | 87.4 | **262** | 111 | 1,218 s, with `teams` |
| | d10dfc9b | 88.6 | **247** | 20 | 622 s, with `action` |
| | a1839328 | 86.8 | **242** | 0 | 370 s, with `armies` |
| | d10dfc9b | 63.1 | 116 | 0 | 0.1 s |
| | a1839328 | 89.0 | **208** | 0 | 0.2 s |
| Second | d10dfc9b | 74.4 | 121 | 0 | 1.4 s |
| | a1839328 | cut short | | | 66 s |
| | d10dfc9b | cut short | | | 41 s |
| | a1839328 | cut short | | | 47 s |
| | d10dfc9b, under `perf` | 75.3 | **176** | 0 | 0.7 s |
| | a1839328, under `perf` | cut short | | | 0.2 s |

Four runs were cut short by a limit of 80 s, which was set too tight. The newer commit met the bound of 130 ms in none of its three whole runs, and the older in three of five.
In the one pair without waits it cost 41% more. But the older commit's own figures span that difference, and the bots used 40% more in that pair too.
So this neither shows a regression nor rules one out. Counting instructions would tell, whatever else the hardware does.
