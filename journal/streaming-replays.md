# Moving replays in a fixed amount of memory

**The problem.** Every step held a whole replay in memory, often several times over. An independent review
took a host to 3.2 GB with 16 downloads of one 55 MiB replay. A small upload that unpacked to 250 MB took
40 s, and the limit of 256 MiB on uploads was in no document and below the size that a match may reach.

**Two ways to stream.** Only the second was built.

| Option | Trouble |
|---|---|
| Pipe the bytes from the source to the client | A source that dies gives a 200 and a short file. A slow client stalls the one connection between two nodes. |
| **Spool to a file with no name, and send from that** | A large replay is written to disk once more on each node that it passes. |

A replay of up to 1 MiB stays in memory. An upload is read twice: once to check all of it before a match
is created, and once to load it. A replay is put together unpacked and then packed, because some Zstandard
readers need the length in the frame's header, and downloads had always had it.

**The 40 s** was not waste but a rate limit, of 8 MB a second, with each commit's time added on top. It was
set for ordinary turns of some 50 bytes, whose cost is in checking them. It now charges for turns and for
bytes separately, and a commit overlaps the wait.

**A wrong guess.** Streaming the upload was expected to end its use of memory. It went the other way on the
followers, from 127-167 MiB to 327-419 MiB. A replica keeps sealed turns in memory for 5 s, and the higher
rate put four times as much into those seconds. That cache now has a bound in bytes too.

**The reset.** A 5 MB body for a create got its 413, but the server then closed a socket with unread bytes,
and the kernel's reset destroyed the answer. The same went for every refusal that comes before the body
is read, so the cure is a lingering close of the connection, and not a change to that route.

## Figures

Three hosts, debug builds, plain HTTP, three runs each. Memory is the peak resident size of the worst host.
The machine had two to five times more work than cores, and more in the later runs, so the times and gaps
are rough. The first two columns alternated; the last was run after them.

| | Before | Streamed | And the cache bounded |
|---|---|---|---|
| Archiving six replays of 55 MiB, MiB | 469, 593, 480 | 358, 416, 381 | 220, 207, 232 |
| Then 16 plain downloads of one, MiB | 3,496, 2,743, 3,484 | no more | no more |
| Uploading 2.3 MiB that unpacks to 240 MiB, MiB | 522, 521, 521 | 457, 419, 401 | 139, 167, 160 |
| The same, seconds | 45.6, 46.4, 49.3 | 10.5, 11.8, 17.1 | 19.5, 13.9, 21.9 |
| Worst gap in 12 other matches meanwhile, seconds | 0.16, 0.18, 0.49 | 0.12, 0.11, 0.12 | 0.18, 0.20, 0.52 |

In the last two columns, the first row is what loading the six matches had left, and archiving added at
most 4 MiB. In the run that peaked at 207 MiB, only three of the six were archived within the 15 s allowed.
A fourth run met a full disk, archived nothing and is left out.

**What is left.** Loading is still bound by the rate limit, so the largest upload takes over 10 s on an idle
cell. Temporary files are limited by the number of transfers and not by the free space. On a disk with no
space at all, a replay of over 1 MiB can be neither archived nor fetched from its replicas.
