# The archive and the feed

*Partly overtaken. Objects are now written once, and folders repair each other: see [write-once.md](write-once.md) and [archive-repair.md](archive-repair.md).*

**The problem.** Replicas let go of a match once it is archived, so from then on the archive alone
keeps P18. S3 can. The default, a folder, may be on the very disk that dies next, and nobody tells us
whether the hosts share it.

**Folders.** The leader writes the replay, synced, and offers it to the other two replicas' hosts,
who say "have it" if the folder is shared. The job succeeds with two machines, so one dead host does
not stop archiving. A read that misses asks the cell, and says 404 only if every host has looked.

The first version stopped there, and documented that copies were not made up. That was a wrong call:
P18's own experiment replaces every replica in turn, and three replacements would have lost every
archived match. [archive-repair.md](archive-repair.md) tells how copies are made up, and
[streaming-replays.md](streaming-replays.md) how replays are moved.

**Under the simulator.** The order of the writes, the count of copies and the feed's numbering first
lived in asynchronous HTTP code, which the simulator could not run. An independent review planted two
bugs there, "a failed feed write still releases the match" and "a folder accepts a single copy", and no
test noticed. Those decisions are now the `archiver` core. The simulator's oracle counts the writes that
reached each machine, and fails a run in which a replica releases a match sooner. Most simulated matches
end after the faults have healed, so the simulated writes have failures of their own, including writes
that land and lose their answer. The simulator does not run anti-entropy, the scrub or expiry; tests on
real processes cover those.

`cargo mutants -p ironfield-core-archive` made 49 mutants that compile, and the crate's own tests missed four.
Three gave every request the same id, and now have a test. The fourth only moves a coverage mark.

**The feed.** A backend must be able to resume after days and miss nothing.

| Option (reasoned, not built) | Trouble |
|---|---|
| Objects named by time; the cursor is a name | A slow write or a skewed clock lands behind a cursor that has moved on. |
| One numbered log for the cell, in S3 | Needs create-if-absent, which folders on separate machines lack. |
| One numbered log for the cell, in a Raft group | Two weeks of results in memory on three hosts. |
| **A stream for each run of each host; the cursor is a position in each** | The cursor grows by about 12 bytes for each restart in the last 14 days. |

A write that failed may still have landed, so its number is never used again, which leaves holes. Each
batch therefore names the last one known to be stored: a reader can tell a hole from a batch whose two
hosts are out of reach, and waits only for the latter.

**The replay file** is the turns as they were sent, under Zstandard, with a BLAKE3 at the end. Leaving
out the links would save 8 bytes a turn, but a reader would then compute the chain instead of checking
it. Browsers have no Zstandard that we can count on, hence `?codec=plain`.
