# A share of a node for each key and each pass

**The problem.** Every limit was either on a whole node or on one thread. An independent review showed that one read-only
key could take all of the first kind, and that a spectator's pass multiplied the second kind by the number of threads. We
ran its attacks before and after, on three hosts.

| Attack | Before | After |
|---|---|---|
| A read-only key opens idle API connections | At 623, a create, the operator and `/healthz` timed out | At 2,100, all three were answered |
| It offers 720 MB of refused requests to a slow log | 86 of 176 orders had a line; 274 MB of memory | 140 of 140; 27 MB |
| 30 spectators' passes, at 16 threads a host | 1,323 connections, and a create got a 503 | 90 connections, and a 201 |
| 40 passes of an archived match | 1,440 standbys; a player got one in 0 of 30 tries | 120 standbys; 30 of 30 |

## One table

`Shares` gives every thread and connection of a node the same value for the same holder, and forgets it when the last one
lets go. For a key that value is a few semaphores. For a pass it says which connection has it now.

| Question | Choice | Why not the alternative |
|---|---|---|
| A fixed share, or a part of what is free? | Fixed | A cluster has three keys, or a few more in a rotation. A fixed number can be documented, and no key's limit depends on another's use. |
| What happens to a key's extra connection? | It is served, and then closed | Refusing it would break an honest matchmaker with a large pool. |
| What happens to a pass's extra connection? | The older one is displaced | Refusing it would lock out a spectator whose last connection died unnoticed. |
| Are players in the table? | No | The match's leader already gives a seat to one connection in the whole cluster. |

The table's lock is taken when a connection is admitted or closed, and never on a turn's path.

## What a share does not cure

A pass still opens one connection at each node, while admission counted it once. So matches are now admitted by seats
alone. [The first design](admission.md) relied on the gap between 85% and 95%, which assumed that a pass is one connection.

Passes last for 12 hours, so dead ones can be collected. A player's standby now evicts a spectator's, and each idle standby
is checked once a minute. The check opens the match's feed for a second, which brings the leader's usual answers about an
archived match, a disbanded group and a revoked pass. A new message to the host would be cheaper, but would need all three
answers a second time.

## The audit

The line used to be written when a request ended, through a queue that drops lines. No size of queue can promise a line that
way. Now a thread of its own writes the line first, and the order waits for that. A node whose log is blocked therefore
refuses orders, which a caller retries elsewhere. Turns never wait, since all other lines still go through the lossy queue.

Waiting alone was not enough. A collector such as the systemd journal drops lines beyond a rate without any error, so a flood
of refusals could still have erased orders further down. Lines about refusals therefore come out of the key's share, and the
unit file turns that rate limit off.
