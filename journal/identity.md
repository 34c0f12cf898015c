# Who is who

**The problem.** Nodes worked out who they were talking to from whoever answered at an address. Two independent
reviews showed what that cost on real processes:

- A host that hung, was started elsewhere and woke gave its cell two majorities, and 91 turns differed.
- A machine that ran for one second with a copied `id` took over that host's address. All 30 keyed creates then
  failed, until the real host was restarted.
- A host on another cluster's data directory made 10 of 10 retried creates double.
- When a removed host's address joined another cell, that cell answered for the first: 14 of 14 live matches got a 404.
- A cell that etcd did not list was taken for retired, and two cells with one number merged.

`health` passed in most of these. The figures above are the reviews'. Those below are from our own runs.

## One name, compared in one place

An `Identity` is a cluster's id, a cell's number, its founding and a node's id. The last two may be left open, and
`Identity::check` is the only comparison. A data directory stores its owner's. A hello and a call carry the
caller's own entry and the identity that it means to reach, and the answer carries the callee's entry. An entry or a
cell's record is merged only if it fits.

The check sits in the one function that posts to another node and the one guard that receives, so a new kind of call
cannot forget it. It replaced three checks of their own, in gossip, in the health report and in the archive's probe.
We did not put the names in the certificates, because all nodes share one and `--plaintext` has none.

## An id has one process

Every process draws a run id. Entries for one id are ranked by version and then by run id, and nodes talk only to the
highest that they know. A process starts at the lowest version, so it is rejected if it has a predecessor. It then
calls the predecessor's address, and either stops or outbids it.

We weighed these alternatives on paper and built none of them.

| Alternative | Why not |
|---|---|
| Each peer decides by whether it still hears the old process | Two peers can decide differently, and then both twins are told to stop. After a power cut the old connections linger for 3 s, so a plain restart would wait. |
| A lease in etcd | A restart must work without etcd, and a single cell has none. |
| The newer process wins, by a counter on its disk | A replaced machine that reboots on its old directory would displace the living process. For the same reason a node no longer saves its own entry. |
| The older process wins, by the clock | A new machine's clock may be wrong. |

A process stops only for a rank above its own, and ranks only rise, so two twins cannot both stop. An entry names the
run that it replaced, so a replaced process stops without calling anybody. Without that, two twins that reach their
peers but not each other would outbid each other for ever.

**A restart costs no more than before.** The call to the predecessor's address reaches the new process itself, which
settles the matter at once. We killed and restarted one host of three 15 times in each run, alternating the builds, on
a busy machine. The table has each run's median and its worst time, in seconds.

| Build | Until all hosts hear it | Until `health` passes |
|---|---|---|
| Before | 0.09 (0.19), 0.10 (0.33), 0.09 (0.14) | 0.69 (0.70), 0.70 (0.70), 0.69 (0.71) |
| After | 0.10 (0.16), 0.09 (0.12), 0.10 (0.28) | 0.69 (0.71), 0.68 (0.71), 0.69 (0.71) |

An earlier set of three runs each, beside a running test suite, had the same medians. Its worst times until `health`
passed were 0.71 s before, and 1.71, 0.71 and 1.05 s after. We did not find the cause of those two.

With a cell split between two twins in network namespaces, one stopped 0.3 s after the split healed.

**A wrong guess.** At first a newcomer believed a peer's word that the holder was alive only if that word arrived while
its own call to the holder was under way. A firewall that rejects the call at once left no such time, and the newcomer
displaced a living host. A unit test showed it. The peer's word now lasts for 600 ms.

## Who stops when two foundings meet

Both sides reject each other, but only one may stop, and a stranger must never stop a working cell. Counting hosts
fails that: a large staging cell would outvote a small production one. So only a process that no host of its own founding
has accepted stops, after 3 s of being rejected by one that has been accepted. The price is that two hosts on foreign
directories, which accept each other, run on apart from the cell. `health` names them.

etcd is treated the same way. A node stops if its first reading of etcd gives its number to another cell. A node that is
already running only reports it, because the record may be the mistake.

## Retirement is a record

A cell that a node has heard of stays in its view. Deleting the key means nothing, and hosts write back whatever etcd
has lost, with a compare-and-swap, so that no retirement is overwritten. A retired number cannot be used again. Allowing
that would have needed the founding in every match id, feed cursor and archive path, and there are 65,536 numbers.

One answer got weaker: with etcd, a request for a cell that never existed gets a 503 and not a 404, because no node can
tell it from a cell that etcd has lost.
