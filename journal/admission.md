# Keeping room for a failure

**The problem.** An independent review gave three hosts 33,000 players and 8,000 spectators, and they took them all,
though two hosts cannot hold that many connections. When one was cut off, players waited up to 7.6 s for a place.
Each edge knew its own limit, but nothing knew the cell's.

## The design

Gossip carries each node's limits, its clients, and the seats and rooms of each group that it holds. A cell's
limit is what is left without its largest machine, or what is serving now if that is less. A dead machine still
counts in the total, which is how the reserve gets used without a separate mode.

| Question | Choice | Why not the alternative |
|---|---|---|
| Who decides? | The serving host with the lowest id | If each node decided, each could hand out the same room before the next gossip message. A Raft group would be exact, but would add a synced write to every pass. |
| What if it is silent? | After 250 ms, the asking host decides alone | Waiting until the call fails takes 1.5 s, just when spectators are joining after a failover. |
| What is a player? | A seat of a live match | Connections miss those who have yet to come, and count twice those who have just failed over. |
| What is a standby? | Nothing | It gives way to any client, and replaces the first connection in a failover. Counting it would refuse 82,000 players on four machines. |
| When does a promise end? | When the reported load rises, or after a time | With only the time, a crowd that joins within 30 s would count double. |
| Do descriptors count? | In the proportion in which connected clients use sockets | UDP clients need none, and a pass does not say which transport will be used. |

Spectators stop at 85% of the limit, which is where an edge stops taking them, and matches at 95%. So a cell that is
full of spectators still takes matches.

## A wrong guess

At first only a group's leader reported it. In one of the first three runs below, the cell admitted 500 more
spectators in the second after the isolated host came back. That host had not yet heard its peers, so it took itself
for the coordinator of an empty cell. Every replica now reports its group, so a host that hears nobody still knows
of its own share, and goes by the limits that it last heard.

