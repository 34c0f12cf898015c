# A lost cell's matches are rescued from copies in the store

## The problem

A cell froze after 149 turns of a match. The store had nothing of it. After `retire-cell --accept-loss` the match got a 404 and no event, so a backend
could not even learn which matches to void.

## The copies

`core/host/src/uploader/copies.rs` decides what a group stores and deletes. All options but the chosen ones were reasoned about, and not built.

| Question | Option | Outcome |
|---|---|---|
| What is one object? | A match's new turns | A hundred times the requests |
| | All of a host's groups | Fewer requests still, but a group that moves leaves its turns in objects that no one host may delete |
| | A range of turns, by a cursor for each match | A new leader must read the cursors, and prove that they are of its own history |
| | **A segment, with the group's list** | Segments have the same names on all replicas, and no two histories share one. A listing tells a new leader what is missing |
| Where do the bytes wait? | In memory, as the compaction made them | An outage would need a budget, and then a second way to catch up |
| | **On the disk** | There is one way, for the newest segment and for an hour's backlog |
| When is a list stored? | Only with a segment | A new leader first compacts after 3 to 30 s, so a copy could be 60 s old. A lobby has no segments |
| | **Also by itself, after 32 s or a change of leader** | It then carries the turns since the last segment |
| Do its failures count in the uploader's back-off? | Yes | A policy that refuses `live/` would slow every result |
| | **No** | Copies wait while the others back off, and never the reverse |

A deposed leader deletes only what its committed state shows to be unneeded, so it needs no fence. Its late write may leave a stray piece. The leader finds
that when it lists the pieces again: after a failure, after 64 updates, and after its last deletion.

## The rescue

| Question | Option | Outcome |
|---|---|---|
| How does each event come once? | The heir's own stream, and a note of each group that is done | A crash between the batch and the note repeats the events |
| | **A stream of one batch, named after the group** | The store takes the name once, so the batch is its own note |
| Who does it? | The host that takes the order | The order would have to outlive that host |
| | **Every host of the heir, in a random order of groups** | No election, and a host that cannot reach the store holds nothing up |
| What is the reason? | A new one | Every backend with a closed list of reasons would break, and would then treat it as a seal |
| | **`sealed`** | The fork's rule about `players`, and that of `from-replay`, come with it |
| What of a replay with no status? | Make a status up from the replay | A cell that is only cut off may be about to store the true one. The match is cut off, as after a seal |

A reader took a retired cell's streams for finished, and listed them once. So the result of a cell that played on would have stayed out of the feed for hours.
Listing those streams at each empty page would cost two listings for each lost host, for ever. The heir lists the lost cell's check-ins instead, which change after each write.

## What the copies cost

This is one local run of 92 s, on a busy machine, with an optimised build that has assertions. Three hosts played 300 matches of `workloads/steady.toml` in four groups.

| | Measured | For 300,000 such matches (calculated) |
|---|---|---|
| Writes | 12, which is one for each group in 30 s | 100 a second, and as many deletions once matches end |
| Bytes | 11.2 MB for 275,499 turns, or 41 for each turn | 122 MB a second |
| The replica threads | 39 of 25,386 samples in `perf`, or 0.15%. Compaction had 180 | |
| The threads that read and pack | 158 ms, or 0.17% of a core | Under two cores |

The time to send the bytes was not measured apart. No build without copies was run in turn, since a difference of 0.15% is far below such runs' noise.

## Wrong guesses

- We expected 60 bytes for each turn, and so half as much traffic again.
- We first stored a list whenever some entry had changed a room. But a lobby logs how long it has waited, so a group that did nothing made two requests every 30 s.
  A list is now compared with the last one.

## What is left

The rescue has [since been made to repeat](repeated-rescues.md), which settles the second and the last of these.

- A lost cell's players may hold up to 30 s more of turns. A fork could take a tail on which two opposed seats agree. That needs the SDKs to keep and offer it.
- A group that is sealed in a living cell does not use its copy, which may have turns or matches that no remaining disk has. The copy is deleted.
- If the store refuses deletions for the two hours before an empty group is disbanded, that group's last pieces stay.
- A result is announced again if its match was live in the newest list. Only reading the lost cell's feed could show that it is there.
- A match that a cut-off cell creates in a group that has been rescued gets no event until it ends.
