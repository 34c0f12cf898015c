# Seats that change hands, the backend's inputs, and signals

**The problem.** A seat that had been left could never be filled, an unused one made a unanimous result `no_show`, and a game
could not learn who a substitute was. A team's ping went to its opponents and to spectators, and waited out a pause.

## An older client

It takes any new item for a malformed turn, and any new message for a broken stream.

| Option | Why not |
|---|---|
| An input from seat 255, which every client can parse | A shipped game would index its players with it |
| A setting at creation, so that the ticket can say that it needs version 2 | The first leaver of an ordinary match could not be replaced |
| Refuse the backend's call while an older client plays | Any player could veto a rival's purchase by posing as one |
| Always name version 2, and fall back | A second handshake at each older edge, in the midst of an upgrade's failovers |
| **The client says that it speaks 2 as well, and edges dismiss the others before the first such turn** | Chosen |

An aside cannot say so, because an older edge closes a spectator that sends one. A `Ping` is the one message that it takes from anybody,
so one token is reserved. Hosts tell edges as they tell of a revocation, which is already ahead of later turns on every path.

## Exactly once

An announcement is a note with an entry of its own, and the next turn empties the queue. So its turn is known at once, even in a pause.
Answering only once that turn is saved would need no queue, but a call in a pause would time out with its fate unknown.

A window of recent keys would bound the room's size, but a late retry would then land twice. All keys are kept, and their number is limited instead.

A small match's turn had about 1 KB to spare in the worst case. Holding back all inputs beside a large announcement would let a
few full queues starve the rest, so announcements come out of the share that large matches already divide.

## What a newcomer inherits

A reissue takes the seat's backing out of every snapshot, because its pass may have been stolen. Doing so here would send each newcomer to a duel back
to the seed. So the backing stands, and the newcomer has no say about earlier turns. Otherwise it could withdraw a snapshot, or make its forerunner
look dishonest. Three things followed from that.

- A withdrawal spares the seats that still back the snapshot. A newcomer in such a seat has loaded it, and must be told.
- A newcomer that has caught up may have no report that counts. It would be `Lagging`, and a pause that waited for its report would never get one.
- A newcomer that plays from the seed meets a `Left` of its own seat, on which every SDK gave up. They now ask the edge.

The first design dropped a former occupant's outcome, as a removal does. But an honest loser gives its outcome and leaves, an automatic
backfill erases it, and the winner's accomplice then agrees to a lie. Such a seat is now refused until an official removes it.

**Not solved.** A seat's input numbers only rise, and only its first 63 revocations release more. Starting them again would break the rule by which
edges and clients settle inputs. The assignment is refused, so nobody gets a seat that cannot play.

## Signals

They go through the leader, although two players often share an edge. Only the leader knows that a pass is revoked, and a rate that it keeps
cannot be renewed by reconnecting. A signal for over 32 seats costs more, or 250 seats could cause 625,000 deliveries a second.
Nothing is resent: a ping that comes after a failover is of no use, and a copy could arrive twice.
