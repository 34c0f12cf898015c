# Cheap passes

**The problem.** When a machine dies, its spectators ask for new passes just as the survivors' cores are fullest. A profile of that second found passes to be the largest single cost, at 2 ms each on the API's thread.

## Where the time went

A pass cost more than that profile showed. With 125 a second on four hosts, the API's thread spent 2.1 ms on each, the log's thread 1.4, the replica thread 0.9 and the audit's 0.2.
The profile was flat: no function of ours had 0.5%. The cost was in about 30 wake-ups of cold threads, for three HTTP exchanges (the request, an `Inspect` at the leader and a `Reserve` at the coordinator) and a Raft entry with its three syncs.
So no function was tuned. Only removing exchanges could help.

## The design

| Change | What it removes | Why the answer stays right |
|---|---|---|
| A host remembers a live match for half of the linger time | The call to the leader | An ended match takes spectators until it has lingered. A cut-off needs two of its replicas to stop, and the host then forgets the match. Seats' passes and all refusals still come from the leader |
| `Call::Peek` waits for the group's next turn | The Raft entry, when the match is not remembered | Any entry that is proposed after a call proves that its leader still leads. It costs up to one turn of waiting |
| The coordinator grants blocks of 256 places | The call to the coordinator | A block counts in full until its passes are reported. None is granted within 1,000 places of the limit |
| Passes and searches run on a thread at nice 19 | Nothing. It adds two wake-ups | That thread has its own slots in each key's share, and owns no pooled connection, so nothing urgent waits behind it |

One thing can be stale. For up to 30 s after a backend's first announcement, another host may leave the mark of protocol version 2 off a spectator's ticket. The edge then tells the client, as it does for any ticket from before the announcement.

**A wrong guess.** We took a thread of its own to be enough. A review found that it shared mutexes with the threads that carry turns: the edges' and the core's statistics, the keys, and who is alive.
Preempted inside one, it would have held up turns until it ran again. Those threads now skip a report rather than wait, and read the rest without an exclusive lock.
It still shares short locks with the API's main thread, which can therefore wait for one of its time slices.

## Options that were not built

- **A status up to 1 s old,** with no further rule. It would issue passes for a match that had just been cut off, and would rarely be reused among 200 matches and four hosts.
- **Every `Inspect` waits for a turn.** Each official's order begins with one, and would take 50 ms longer.
- **The whole connection on the background thread.** That would move the parsing of HTTP too, but a matchmaker sends its orders over the same connection.
- **The background thread writes its own audit lines.** That saves wake-ups, but a starved thread would hold the lock of standard error, for which every order waits.

## What it gained

Microseconds of all four hosts' API, audit, log and replica threads for each pass, less their time at rest, with 64 callers and 125 live matches. These are three runs of each build in turn, on a machine that had other light work.

| | c680512f | a9b1189e |
|---|---|---|
| Each host's first pass for a match, 125 a second | 4,200, 4,702, 4,870 | 1,941, 1,497, 2,102 |
| Further ones, 125 a second | 5,256, 4,839, 4,823 | 1,164, 1,046, 1,277 |
| 1,000 a second | 2,461, 2,157, 2,583 | 951, 963, 928 |

**That is 2.5 to 4 times cheaper, and the aim was ten.** The log and the replica thread no longer pay anything that shows. What is left is the HTTP request on the API's thread, the background thread's work, and the audit line.
