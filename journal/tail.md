# A group's newest turns stay in its log's entries

**The problem.** A match over UDP took 156 KB, against 139 at d10dfc9b, and nobody knew why. Runs of one build differ by 10 KB, and by 30 with the run's length.
That pointed at something which grows until a compaction. Each replica held every uncompacted turn twice: in a Raft entry, and in its room's own buffer, which doubled as it grew.

We did not find what had been added since d10dfc9b. Kept keys, wider sets of seats and larger rooms are a few KB each. We removed the second copy instead.

## Options

| Design | Verdict |
|---|---|
| Each room keeps a `Bytes` for each turn | Not built. That is 32 bytes for a turn of 47, and still an append to a cold buffer |
| No index: a reader scans the entries | Not built. A failover opens a thousand feeds at once, and each would parse thousands of records |
| Each entry gets an index of 12 bytes a turn, sorted by slot | **Kept.** A room only counts its turns, and a reader searches backwards for that many |

A compaction sorts the entries into blocks in two passes. Counting from the end also keeps a new room from the turns of the one that last had its slot.

## What it gave

`scripts/wire udp` on eight cores of a busy Xeon, with this change alone, one run each.

| | Before | After |
|---|---|---|
| KB a match | 154 | 139 |
| The replica thread outside the kernel, µs a match-turn, side by side in one cell | 10.3, 10.4 | 10.4 |

**Wrong guesses.** We expected 50 KB, and the commit's message still says a third. Much of a doubled buffer is never touched, and so was never resident. We also expected 0.7 µs, and got none that shows.
Lazy followers probably paid that miss only once in eight turns, and the sorting now costs what the appends did.
