# Who works out what a timeline means

**The problem.** A test of the console in a browser, with real players and faults, found eight wrong answers. Six were the timeline's:

| Fault | What the page said | Why |
|---|---|---|
| A player's line died for good, or a new client replaced it | "Smooth" | Only a client that came back could report a stall |
| The leader was killed | "Smooth", beside one stall for each seat | The console looked for the room's stall, and a failover of under 250 ms is none |
| The leader changed during a player's own outage of 9 s | The servers' fault | Any change within 32 turns of its start counted as its cause |
| All hosts were killed for 10.6 s | A freeze of 376 ms | A replica dated the last turn by when it had read it from its disk |
| A game's loop stopped for 4 s | "Smooth", or 1.5 s | The SDKs told only of the present lag, with their next message, and the edge sampled that every 5 s |
| A seat changed hands, or many were open | Both players named, and open seats among the worst | The console joined the timeline to the status by seat |

The console held the rules, so no simulation reached them, and it took the lack of a finding for good news.

## The decision

Replicas record only what was measured. `Timeline::report` works out stalls, causes, players and findings each time that the timeline is read, so a
better rule also applies to archived matches. Every stall is part of some finding, which the simulator checks in every run. The console has one sentence for each kind.

## A player who is away

| Option | Why not, or why |
|---|---|
| Read the gaps between `connections` | They end at a sample, so a gap is up to 5 s off. A dead line is sampled for 16 s. A player who has left looks the same |
| Read `Lagging` and `Dropped` from the turns | They have no time, a pause has no turns, and a gap of under 3 s shows in neither |
| **The leader notes each absence** | It knows when the edge last heard the player, and the saved state says whether that player was still expected |

An absence ends with the seat's next sample, so it needs no note from a later leader. One that the log does not show yet waits until a later entry is saved, because a deposed leader sees its players go too.

Two first versions were wrong. A new leader took a substitute who was still on the way for a lost player. It now compares the generation of the seat's pass with the last that arrived.
And a draining host that won an election handed over before it could confirm its notes, so a freeze of 418 ms vanished. A handover now confirms them.

**What remained,** until [a timeline could say that it does not know](timeline-blame.md). If the leader is killed within about a second of a player's own outage, the outage is put down to the servers. A dead line that a new client replaces within 8 s shows as `silent`, and within 3 s not at all.

## Are sound players blamed?

The simulator played seeds 0 to 479 with every bot honest, on streams, and without the faults `PacketLoss`, `ClockJump` and `SkipTime`. Any finding about a player's line or device is then unfair.

| | One fault at a time (248 matches) | Overlapping faults (784 matches) |
|---|---|---|
| Stalls put down to the servers, at the end | 199 | 2,624 |
| Unfair findings at first | 51 | 141 |
| Once one waiting turn was no lag: at one turn a second it had passed for one | 3 | 52 |
| Once no player was blamed for a time whose record is lost | 3 | 36 |

Two of the three came from an edge's machine that sent no packet for 184 ms. The third's machine lost power and was back in 143 ms, apparently before any host took it for silent. No server records either, and a player's own loss looks the same.
So a short stall with no sign is no longer put down to the device, and the page says that the servers *saw* no fault. Of the 36, 29 are under a second. Those of the longer ones that were read had an edge fault under a leader that was then replaced, or a report that had yet to arrive.
Two players who stall together on one edge could be taken as proof against that edge. That was not built, since a house or a venue that shares a line looks the same.

## Who had the seat

A number in the result's `occupants` would have been smaller than the id. But that list drops its oldest entries, and two substitutions in one pause have the same turn.
So the leader notes the id at each pass's first connection, and everything is put down to a player by its time.

## How long all hosts were down

| Option | Why not, or why |
|---|---|
| Believe the players' reports | One liar could make the servers' outage as long as it liked, and some clients report nothing |
| A date in each room's record | About 7 bytes on a match-turn of 124 |
| **A date in each entry** | 6 bytes for up to a hundred rooms, and 6 for each room in a checkpoint |

The date is by the last leader's clock. So it is used only by a replica that has not seen the turn come, or for a match that is held. An ordinary failover is still timed by one host's monotonic clock.
The rest of the timeline is lost in such a stop, and a finding now says so.

## A game that falls behind

The SDKs now tell of the most that they have been behind, and the edge passes that on at once. For clients that tell nothing, the leader looks for overdue hashes twice a second.
In the stories, a hang of 4 s shows as exactly that with the game's word, and to within 1.6 s without it.
