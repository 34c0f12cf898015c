# One client must not cost others

An independent review found three ways in which one client, or a crowd of spectators, could harm other people.
Each was reproduced on real processes before it was mended: three hosts on one machine, over loopback TCP. Both
binaries were built with the development profile, "before" at `a3b3c74`, and the machine was shared and busy. So
compare the columns with each other, and not with other pages. Every run that was made is shown.

## A slow upload denied every joiner a snapshot

**The problem.** A room asked one seat at a time for a snapshot's bytes, and waited for as long as that seat sent
32 KiB a second. One seat could hold the room's only upload for 8.5 minutes at the default size limit.

Only the last option was built.

| Option | Verdict |
|---|---|
| Raise the least rate | It changes what clients must do, and fails honest players on slow links. |
| Drop a slow upload and ask the next seat | If all are slow, each one's progress is thrown away and none finishes. |
| Ask another seat if an upload *will* be slow | A seat chooses its own rate, so it can fool any forecast. |
| Ask every seat at once | Every player pays for every snapshot. |
| **Ask one more seat every 2 s, and take the first to finish** | Chosen. It depends only on the clock. |

This is a hedged request. A seat that is overtaken is asked last from then on. The cost is that a snapshot which
honestly takes over 2 s is uploaded by several players. All uploads count against the host's one memory budget.

Three seats had a state of 4 MiB and a snapshot every 50 turns, and one of them uploaded at 40 KiB a second. Ten
spectators joined, 7.5 s apart. There was one run with each seat as the slow one.

| | Before | After |
|---|---|---|
| Joiners who began at turn 0 | 6, 10, 7 | 0, 0, 0 |
| Furthest that one began behind the match, in turns | 841, 847, 845 | 112, 100, 103 |

**What remains.** The joiner whose request goes to the slow seat waits only 0.9 s, and then gets an older snapshot,
or the seed if there is none. That happens once for each slow seat and leader.

## Late hash reports slowed every match on the host

**The problem.** A report about an old turn must be compared with the reports in the segments, because of P17
(divergence flagged). The disk was read on another thread, but the replica thread then parsed all that had been
read, and built a row for every turn from the oldest late report to the newest. Two small reports, far apart, made
it rebuild the whole match three times a second.

Only the last option was built.

| Option | Verdict |
|---|---|
| Ignore old reports, or read less often | Either breaks P17. |
| Filter on another thread, and judge on the replica thread | Scattered reports make the filter pass everything. |
| Index the segments by the turns that they report on | One old report in each segment defeats it. |
| **Judge on another thread, and send back only the verdicts** | Chosen. |

The referee now keeps the unjudged turns as a set of spans of 64 turns, and hands them over in a request. A thread of
its own reads only the reports of each segment, builds rows only near those spans, and judges them with the
referee's own code. The answer holds about 1,280 turns at most that are owed a flag, and 128 hash intervals for each
late seat, however old the match is. A room has one such job out at a time. Reports that come meanwhile are merged
into the answer's rows, or wait for the next job.

A second cost turned up on the way. A room that held over 2,048 rows went through all of them on every tick, to prune
them. It now prunes when it has *gained* that many.

In a match two hours old at 60 turns a second, two seats had reported every turn. One then sent about 24 old reports a
second for 30 s. The bystanders were matches at 10 turns a second with the same leader.

| | Before | After |
|---|---|---|
| Bystanders' turns, of 300 | 172, 106, 141 | 300, 301, 300 |
| Their longest gap, in ms | 334, 523, 361 | 119, 125, 136 |
| Elections | 0, 5, 0 | 0, 0, 0 |
| Most memory that a host used, in MB | 173, 186, 170 | 61, 58, 56 |

**What remains.** A job still parses every report that was sealed after its oldest turn, and the jobs of all rooms
share one thread on each host. Enough hostile matches on one host could therefore make a flag for a *late* report
miss its 40 turns. That number was not measured. Turns and prompt reports do not wait for this thread.

## Spectators kept a player out

**The problem.** A room has at most 256 feeds, one for each edge thread that wants its turns, and they went to
whoever came first. The leader did not know whether a player or a spectator was behind a request.

A higher limit only moves the problem. A reserve for players can be used up too, since a feed that a player opened
stays open for the spectators who follow. So a request now says whether a player is waiting, and at the limit such a
request closes the newest feed that holds no seat. Eight seats can hold eight feeds at most, so there always is one.
If a player arrives while a spectator's request is being refused, the edge asks again in the player's name.

Two thousand spectators connected to three hosts and three gateways with 306 edge threads in all. A player then
tried each of its six edges.

| | Before | After |
|---|---|---|
| Edges that refused the player | 4, 3, 3 | 0, 0, 0 |
| Spectators turned away by the first edge that they tried | 228, 220, 222 | 173, 214, 206 |

**What remains.** Spectators beyond 256 edge threads are still told to try another edge.

## A seat that has left

Such a seat could still put `Diverged` into other people's match. P17 says that every report counts, however late, so
its reports cannot all be dropped: a cheat would leave in order to escape a flag. Refusing its connection would not do
either, since a client that is leaving reconnects in order to see its `Left`. So the room remembers the turn of each
`Left`, and hears that seat about the turns up to it. A lie about one of those still raises a flag, as P17 demands.
