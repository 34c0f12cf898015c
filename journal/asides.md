# Asides: new words for a client that cannot know its edge's age

Three fixes needed a player to say something new: which game it is, and after how many turns it chose to leave or gave its outcome. A released
edge answers an unknown tag with `Malformed`, and during an upgrade a client meets old and new edges in any order. The login must also arrive
with the `Hello`, before the edge has said anything.

| Option | Why not |
|---|---|
| New tags, under a new version, with a second attempt after `BadVersion` | Each failover to an old edge costs two handshakes, just when every edge restarts in turn. A standby would need the same fallback |
| A flag in the pass | A matchmaker that copies the fields it knows would drop it in silence |
| A mark in the ticket, once the cell uses format 2 | This was the plan, until we saw that a new cell spends its first 3 s in format 1. Those matches, and all that began before an upgrade, would have stayed exposed |
| Reserved `Ping` tokens | Any token is allowed today, so a client that uses its clock would say things by accident |
| The piece of an `Upload` for turn 4294967295 | Chosen |

No match reaches that turn, and the protocol has always said that an upload which nobody asked for is ignored. So every edge takes an aside, with no
negotiation, and later ones can be added in the same way. It costs nine bytes more than a tag, about three times in a connection's life.
