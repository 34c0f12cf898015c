# The write-ahead log

**Problem.** A host saves entries for all its groups many times a second, and must know after a
restart whether it has lost something that it once called saved. A log that drops damaged entries
without a word turns a flipped bit into a shorter history.

## One frame for each sync

All the batches of one sync are one frame, and the next frame is not begun until that sync returns.
That makes recovery a matter of counting. A torn frame can only be the last, and its batch numbers
are used again after the restart; damage leaves a hole in the numbers. The reader reports each hole
as a `Gap` and goes on with the next intact frame.

The first idea was a checksum for each batch. But a disk may write the pages of one sync in any
order, so an intact batch after a bad one proves nothing, and every batch would have had to record
how far the log was synced when it was written. One checksum for each frame needed no such field.
That was a false economy, as [the next section](#a-checksum-for-each-record) tells.

Other choices, each for a failure that it rules out:

| Choice | Without it |
|---|---|
| Frames start on a 4 KiB page | A torn write of a shared page spoils the saved frame before it |
| Checksums start from a random salt for each file | A recycled file's old frames, or a player's input that imitates a frame, pass as new |
| The salt and the first batch are in the file's name | One damaged header costs a whole file |
| A `floor` file is saved before anything is trimmed | A lost first file looks like a trimmed one |
| A failed write or sync is repeated in a fresh file | Linux may mark the failed pages clean, and the next sync succeeds without them |
| Recovery syncs each file that it reads | A killed process's last frame is read from memory, counted as saved, and lost with the power |

**What it cannot see.** The loss of the newest frames together with their [receipt](repair.md) looks
like a torn tail, and an older copy of the disk looks perfect. Replicas cover both by catching up after every start.

## A checksum for each record

With one checksum for each frame, a flipped bit cost the whole frame, which an independent review found
could be 15 MB. Three bits on three disks could then take every copy of an entry that none of them had
touched. A test on real processes showed it: it damages a different group's records in the same frames of
each log, and the matches never resumed.

| How to find the records behind damage | Verdict |
|---|---|
| Trust the damaged record's length | One bit in a length costs the rest of the frame. |
| Go on at the next page, as LevelDB does | One bit costs the rest of its page. |
| Keep an index of lengths twice | The second copy needs a page of its own, or a second pass. |
| **Search for a marker, as Avro does** | Chosen. Damage costs the records that it touches. |

The marker is half of the file's salt, which grew to 64 bits because a forged record may now begin at any
byte. Each record names its frame's first batch, which is the field that the first design avoided. So any
record of a later frame proves that the earlier one was saved, and a torn tail is still told from damage.

The core's interface did not change. It is given a damaged frame's surviving records, and then the frame's
summary, as before. The simulator's disk now loses single records as well as whole batches.

The cost was measured on the logs that `workloads/steady.toml` left after 20 s. Each frame's size was
compared with what the same batches take in the old layout.

| Matches | Frames | Records | Bytes before padding | Bytes written, in whole pages |
|---|---|---|---|---|
| 40 | 2,356 | 10,336 | 4.0% more | The same |
| 3,000 | 15,038 | 117,655 | 0.9% more | 0.2% more |

The machine was overloaded during those runs, and the larger one missed P10 (the rate), so they say nothing
about time. The largest record was a checkpoint of 243 KB, which one bit still costs whole.

`scripts/flip-bits` kept every promise for seeds 1 to 6, and for seeds 7 to 9 with a single match. Their 81
flips left 57 holes; a flip in a receipt or a frame's opening now leaves none. No log had to be assembled
in those runs, so the tests that aim their damage are the evidence for that. The simulator passed 2,000
new seeds of `--damage`.

## Recycled files

A small C loop wrote 8 KiB and called `fdatasync`, 600 times for each row, on ext4 on a virtual disk.
The machine was compiling at the time. Two runs; all figures are microseconds for each sync.

| How the file is written | p50 | p99 | CPU |
|---|---|---|---|
| Appended | 312, 206 | 461, 341 | 122, 65 |
| After `fallocate` | 201, 205 | 341, 345 | 65, 61 |
| Appended, `O_DIRECT` | 188, 184 | 296, 290 | 59, 55 |
| **Over old contents** | **122, 120** | **227, 224** | **36, 35** |
| Over old contents, `O_DIRECT` | 108, 109 | 191, 232 | 26, 26 |

`fallocate` was expected to help and does not: the first write to a reserved block still changes the
file's metadata. Writing over old contents nearly halves the cost, so trimmed files are renamed and
used again. They are not filled with zeros beforehand: a host simply pays the higher price until its
first trim. `O_DIRECT` would save another 10 µs a sync, half a percent of a core at 500 syncs a
second, which did not seem worth aligned buffers and a second path for file systems that refuse it.

## Acting out a power cut

Every write goes through `store::Disk`. With the fault switches on, it lists each write until its
file is synced and each new name until its directory is synced, and a cut undoes the list. The store's
tests cut the power at each of 119 successive steps of appending, rotating and trimming.
