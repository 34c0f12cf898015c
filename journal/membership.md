# One view of membership

**The problem.** An independent review found four lists of nodes in each process: the address book of the peer
connections, the registry's directory, the API's table of members, and the core's table of hosts. A task copied
one into another every 100 ms, and had to keep deleting removed nodes that the address book's gossip brought back.
A host saved two of the lists to disk, in two formats.

**What it is now.** `server/membership` has one `View`. Flags, gossip, hellos on peer connections, etcd and
the copy on disk all merge into it by one rule. The core is told the list of hosts and tracks only which of them
are alive, because it must run in the simulator without any of this. Nothing changed on the wire.

| Choice | Why |
|---|---|
| Hellos and the hosts' lists of connected nodes stay, as entries of version 0 | Older builds send them, and a new host is dialed before its API has said anything. |
| Readers take a snapshot (`Arc<View>`) | The API's thread has a low priority. If it held a lock while it read, the replica thread could wait for it in a failover. |
| Statuses are outside the view | They change often, and each change of the view makes every edge thread look at its connections. |
| A node that only another node's flag names is not dialed | It may never have existed, and the core would then wait for it before it denied a match. |

## The leader's edge was not always first

Two tests failed now and then on a busy machine, in cells that had just started, because a pass did not list the
leader's edge first. Reading the code showed two causes, and each now has a test that fails without its cure.

1. A reply to our gossip message and the peer's own message travel on different connections. An old reply ("not
   serving yet") or a failure could overwrite a newer message, and stood for up to 5 s. The peer's own message now wins.
2. Any list built from gossip is a little old, and a list from another cell is up to 10 s old. If it says that
   the leader is not serving, the leader is now asked. That costs one call, and only in that case.

We did not catch either cause in the act in those two tests, so we do not know which of them it was.

## Neighbours on different machines

A client keeps its standby at the edge after its own. The old order put the other edges of the leader's machine
last, which is just before the first, and put dedicated gateways side by side wherever they ran. Taking at each
place the best edge on another machine is not enough: `a b c a` ends beside its own beginning. So each place goes
to the best edge that still allows the fewest such neighbours, which a count of the edges left on each machine
tells. A test checks the result against the optimum for 3,000 random cells.
