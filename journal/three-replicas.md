# Three replicas, and a match that stays in its group

An independent review of larger failures weighed two features. Neither was built, so the figures are the review's.

## Five replicas

With two of five hosts killed at once, 176 of 498 matches stood still, and so did every keyed create. Five replicas would have played on.

- **Chance seldom does that.** At an assumed two failures a year for each host, and 70 s to rebuild a replica, it happens to 1,000 hosts about once in 30 years.
- **What does it is a shared cause,** such as a zone or a region. Three replicas in [three zones](zones.md) survive one, and five in three zones survive no more.
- **The price is paid on every turn:** twice the traffic between hosts, five logs for three, and a wait for the second-fastest follower. The smallest cell would have five hosts.
- **Recovery rests on the number.** "Two disks may have saved something by themselves" is in the surveys, the doubts, the lookups and the model, 13 files in all. Each rule would need proving again.

A second failure costs time and no turn, since the group stops safely. Weigh this again if unrelated double failures are seen in practice.

## Moving a live match to another group

It would empty a host or a cell at once, or relieve a busy one.

- **A host can be emptied without it,** since its groups move whole. With 300 matches playing, three hosts joined and the three old ones were given up. Every replica had moved after 8 s, and no client was dropped.
- **A cell empties by itself.** Matches end within about an hour, and a busy match's spectators already [overflow](overflow.md) to other cells.
- **A match's id names its cell and its group.** Tickets, routes, the archive's paths and [the certainty of a 404](issued-ids.md) all depend on that. A move would need a directory of matches, on the path of every join.
- **It could fork a match.** Two logs would have to agree on which owns the next turn, and still agree after either had been restored, held or sealed. Today one log owns a match for life.
