# A dead machine needs no person

**The problem.** At two failures a year for each machine, a league of 1,000 has 167 deaths a month. A study killed machines of a six-host cell and started blank ones.
Unless somebody gave each successor the dead host's id, `health` failed until an operator ran `decommission`. After a zone's loss that took `accept-loss` too, and after two deaths in different zones `accept-damage` as well.

The options below were weighed on paper, and only the chosen ones were built.

## Removing a silent host

| Option | Why not, or why |
|---|---|
| Request its decommissioning when the timer ends | The request gives the host up for good. One that is still needed, and returns an hour later, would be thrown out although it had been waited for |
| Remove it directly, as `admin remove` does | A removal that is held up could arrive after the host has returned and been given a group |
| **Request it only once the removal itself would succeed** | Chosen. A needed host stays a full member. One that returns in the seconds between is drained and removed like any other. It needs no new message |

A timer in one host would count that host's own partition as another's silence. So each host reports how long it has not heard each other. Two must say the whole wait, and none that has heard it may say less.
A host that never heard it has no say, or a cell that keeps growing would remove nobody. A host of format 3 reports nothing, which reads as "just heard".

We first took it that whatever `decommission` accepts is safe for the cell to do. But an operator knows that a host has stopped. Two hosts that were cut off one after the other
had parted, then met and made matches, and the rest removed both. So the cell removes no host while another is silent too, unless that one's loss is accepted or it has been emptied.

Those exceptions lost matches too. [last-copies.md](last-copies.md) has the rule that replaced them.

The wait is 15 minutes, because a server's reboot can take ten. Replicas are rebuilt after one, so the wait costs no safety.
A removed host that returns stops, and says to empty its disk. It could have emptied that itself, but it cannot tell this removal from an operator's, which a reboot must not undo.

## Ids

An id must be unique in the cluster, since an edge knows other cells' hosts by their ids.

| Option | Why not, or why |
|---|---|
| A random number | With 1,000 machines, one join in four million clashes, and the register would keep a record of every id for ever |
| The id of a given-up host of the same zone | Two machines would take the same one. It would also turn a silent host into a blank disk, which can stop a group whose true disk is about to return |
| Ask the key group, or etcd | The key group may be the very thing that waits for a new host, and a single cell has no etcd |
| **The next number of a sequence in the store, by `If-None-Match`** | Chosen. Every cell has a store, and has tried that condition out |

The sequence goes round 100 ids for hosts, which bounds the register. Taking the lowest free id would bound it better, but would give a dead host's id away at once, while a cloud's late event may still name it.

A new host was first given the retention of whichever host answered. One host's mistake could then spread, and the removal of the last host with the right setting deleted replays. It now gets the longest.

## The word that a machine is destroyed

The first plan was a command that took the steps itself. But with two dead machines the first command would wait for the second, and a hook that runs them in turn would hang.
So the word goes into the register, beside the verdict that accepts the loss, and the hosts do the rest. Any later verdict ends it, such as the one that follows when the id is heard again. A successor under the old id is then in service with no command.

The cell seals a group only if two of its voters are gone for good. "Whatever stands still" was the plan, but the word lasts until the host is removed. A second host that was started on the wrong disk meanwhile would have had its groups sealed within seconds.

`accept-loss` and `decommission` could have stood for the word together, with no new record. The last release promises that they cut no match off.

## What stays

- Hosts that die together are still not removed for silence, and a reboot beside a dead host still waits. The cloud's word now ends both with no person.
- Blank successors that take two dead hosts' ids before the word is given leave groups that need `accept-damage`. The cell does not remember on which machine an id used to run.
