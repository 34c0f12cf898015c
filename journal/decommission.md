# Hosts and gateways come and go

## The problem

A league's load triples each evening, so something other than a person must add and take away nodes. An independent review tried that and found four faults.

- Retiring a host took four steps with waits between them, and the last needed the host to be stopped. A termination hook cannot do that.
- A StatefulSet uses ids again. Three removed hosts that came back on empty disks stayed given up. They also passed for disks that had forgotten together, so unknown matches got a 503.
- Two hosts that died one after the other blocked each other's removal. Only a host's own last status could show that it held nothing, and a crashed host never sends one.
- A stopped gateway failed `health` for good, and the cell took it for the machine that its reserve was kept for.

## Who takes the steps

| Option | Why not, or why |
|---|---|
| The command line takes them | It dies with its pod, exactly between the stop and the removal |
| One request takes them | The same, if the node that was asked is the one that leaves |
| **The request goes into the register, and the hosts that stay take them** | Nothing depends on the caller. A host that is killed half-way is removed as a dead one |

The host is removed while it runs, and stops when the register tells it so. Its own core refuses the direct call, since the others might refuse it.

## What a removal records

Gossip's tombstone is overwritten by the next process with that id, so it cannot tell an old disk from a new one. The register now has each id's latest removal.
A disk that had joined the cell, and hears of a removal that it does not know, is the removed one. It stops before it merges that register, or its next start would pass.

The old disk could instead have been let in as a new host, since its replicas can never win a vote. We refuse it, so that a machine that reboots does not undo its decommissioning.
A host that was removed after `accept-loss` is still let in, because nothing showed that it has no last copy.

A blank disk must not count as a loss, but must still own up to any group that names its id. The first idea, to forget the id's incarnations and ages,
would have made two such disks look like voters that never saved anything, and a stale third replica could have gone on. So the records stay, and the new disk begins as one that has owned up to everything before the removal.

## Hosts that die in turn

| Option | Why not, or why |
|---|---|
| Excuse every silent host that is given up | Two hosts that were cut off together can have made a group that no other knows |
| Go by the dead host's last status | It is lost when the others restart |
| **Each host records that it has no group left with a silent one, and how much that one had saved** | It outlasts both, and a power cut, and lapses by itself if the silent host saves more |

With folders, a host that finished a check of its copies without the dead one stands in for it in the same way. That evidence is only in memory.
Two hosts that fall silent at the same moment still wait for one to return, or for `accept-loss`: the others see the same if the two played on by themselves.

## Gateways

A gateway that is stopped makes its own entry a tombstone and calls each host once, which needs no new message. One that is killed is removed after `replace_after_s`, if most hosts
answer and none finds it serving. Leases in etcd were the alternative, but a cell need not have etcd. A wrong removal is undone by the gateway itself.

A removed node's key is deleted from etcd. Gossip keeps the ids of the latest 256, since a stale `peer` list would otherwise bring them back at once.

## What the simulator found

`--mix churn,departures` removed a host half a second after a group had been founded with it as the absent third voter. Placement took any host that was given up for that role.
It now passes over one that is being decommissioned. Four reports of a removed host taking part were the checker's own mistake: it had taken a new disk for the old one.
