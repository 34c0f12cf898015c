# How the league measures and checks

**The problem.** The same workload has to run as 20 matches in a test, as 82,000 bots on one machine, and on
1,000 machines with nobody coordinating and 60 KB of results from each. Its figures have to mean the same in
all three, and every match has to be checked, though only a few can be recorded.

## One kind of shard

A process may hold 20,000 descriptors, so even one machine needs several processes of bots. Rather than have
a local mode and a distributed one, both are the same *shard*. Each draws the whole evening from the seed and
plays its part. A run on one machine adds only a cluster, a start signal and the faults.

Shards that share a match all create it, under one idempotency key. The alternative was for one to create it
and the rest to look it up; then a dead machine would stop the replacement of every match that it had
created, and the load would sag just when a fault should be tested under it. Aged matches are still looked up
first, because each creator has to generate and upload the log.

A slot keeps its number of seats when its match is replaced. Otherwise a shard with a seat in the new match
and none in the old would never learn that it was wanted.

## Faults are judged afterwards

A shard cannot know of faults that come from outside, so it keeps enough to judge any: for each bot, the edges
that it used and each hitch with the commands of the next 6 s; for each second, the ordinary gaps and commands
of everyone else; for each group, its leaders. Who was hit is worked out at the end. This costs some precision:

- A wait of more than one period + 30 ms is kept with its player, to the millisecond. A player whose turns were
  all on time is given the longest wait that anyone had in those seconds, up to that limit, which is an upper bound.
  The commands of a player that was hit but had no hitch stay among the bystanders', which they can dilute.
  At first only hitches were kept with the player, and shorter waits under the second in which they began. An
  independent review found that a fault on a whole second then lost every gap under 250 ms, since such a gap begins in
  the second before. Filing it under the second in which it ended would not have been enough: every player would still
  have been given the worst one's gap, and bystanders that of the players who were hit.
- Bystanders' commands are kept by whole seconds and rounded up to 2 ms.
- An election is explained if it comes during a fault, or within 5 s of its end, at a host that shares a
  group with the one that failed. An unrelated election in that window goes uncounted.

## Every match is checked

Each bot checks its own stream: consecutive turns, each seat's inputs in order and once, its own inputs
unaltered, and the pace against its own sends. Between bots, the chain does the work. A turn's link covers all
earlier turns, so each client leaves one *mark*, with 3 bytes of its last link and 2 of its state hash, and one
player of each match leaves enough marks to be compared with them all. `chains` in the report says how many
clients could be compared. Honest players' hashes are compared by the server as well, and a flag in a match
with no scripted liar is a violation. `check-history` is built into the binary and run on the sample; what it
finds is added to `violations`, and without `python3` the report says that it was not run.

## What the figures include

- A bot's thread sleeps 2 ms between looks at its sockets (`--tick-ms`). That is in every time, at both ends.
- The jitter buffer is off: times are to when a bot holds a turn.
- Histograms round up, by less than 0.4%. A command that never arrives counts as an hour. Commands still on
  their way when their match ends are not counted at all.
- A player-minute that has begun counts as one. `slots_closed_min` leaves out matches seen for under 10 s.
- A join includes asking the API for a pass.
- `server_disk_mb` is the data folders at the end, without the archive. Server figures cannot be split by
  population, so each population repeats the totals. `fsync_p99_ms` is the upper edge of a bucket.
- A forged snapshot is a planted divergence too. One with no prompt honest seat beside it is not.
- Misbehaviour stops when the measured time does, and stragglers get 35 s to see their match out.

## Mistakes

- The first run never ended. With no `[[replays]]`, the sum of their rates was -0.0, not 0.0, so every replay
  was due at minus infinity and they were scheduled for ever.
- Only 30 of 40 sampled replays were compared with the players' hash, because the download could beat the
  players to the last turn. It now waits for them.
- We meant cheats to upload when asked. A correct server never asks for a disputed snapshot, so P16 could not
  have been exercised. They now upload at once, unasked.
