# What proves that a silent host has the last copy of nothing

**The problem.** Two hosts of five were partitioned, and a backend made matches through them. One was destroyed, and the cell removed the other after 15 minutes, with the only copy.
`decommission` did the same, and so did a wiped disk in place of the destroyed one. The control plane's simulation shows each case, in `apart.rs`.

The check rested on two beliefs, and both were false:

- "One host that has forgotten a group hides nothing, since the group's third host reports it." A group that two hosts found has an absent third voter, which may never hear of it.
- "Two hosts that have parted share no group until one of them saves more." They do not, but the cell learns what they have saved only from them.

## The fact that proves it

Whatever is saved is on two disks. So if every other disk is still there, answers, and does not name the host, the host has the last copy of nothing.
A disk may have gone if its host has a new incarnation, which a wipe, a restore, a reboot and an accepted loss all give it. That stops mattering once every host has been heard since with a leader for each
of its replicas, because each group then has two live copies again. The register records both events for each host.

| Option | Why not, or why |
|---|---|
| Hosts that hear no majority found no group | For 450 ms after a partition they still believe that they hear one, and the far side may be the majority. It would also stop creates on two hosts of four |
| A host that still writes to the store is not dead | A partition may cut the store off too, and a host may die after it has made the matches |
| Compare how long each host has been silent | The partner may have been cut off long before. And the durations are lost when the others restart |
| Keep the changed disks in each host's memory | A rolling restart would forget them, or else would stop every removal |
| Record the incarnations that the whole cell has seen | A new machine's first incarnation is then a change too, and every replacement of a dead host would stop its removal |
| **Record each change of an admitted host's disk, until the cell has been whole** | Chosen. It is one entry a host, and a new host is not admitted yet, even under a used id |

The cell counts a plain reboot as a change, since a backup looks the same if the store was out of reach when it was made. `decommission` does not, as in the last release: an operator knows whether a backup was restored.

## Hosts that are silent in turn

The cell never removes a host by itself while another is silent. `decommission` does, if the two had [parted](decommission.md#hosts-that-die-in-turn). But two that were only cut off in turn
could meet and make matches, and an operator then removed both with no loss accepted. The last release has this bug too. A host that had returned and stayed idle even kept its old partings.

| Option | Why not, or why |
|---|---|
| Drop partings, and ask for `accept-loss` | It is the least code, but the last release promises that hosts which die in turn need only `decommission` |
| Compare their high-water marks in the store with the partings | The store may be cut off too. And a host that dies just after a write would never be removed |
| Revoke the admission of a host that is parted from | A lone host would revoke everybody's, and new matches would wait whenever it returned |
| Ignore all messages from a host that is parted from | It would change every return of a host, and the recovery probe |
| End a parting once a majority hears both | The majority may be the hosts that are removed later |
| **A parting opens a *rift*, across which no match is made, until a host that has no rift with one of the two hears both** | Chosen. It touches only new groups, and costs a returning host one status period |

Silent hosts that all have rifts with each other can close none and admit no new host, so they can have made nothing. `decommission` therefore asks for a rift between every two silent hosts.
The first version deadlocked in seed 2000099 of `plain,gentle,losses`: the only two admitted hosts had a rift, and so admitted nobody who could close it. A host that hears all others now closes its own.
A cell that still runs format 3 has no rifts, and goes by partings as the last release does.

## The cost

Two hosts that had no group in common, were out of contact for a minute, and now reach only each other, make no match.

If a second host reboots or loses its disk between a death and the removal, that removal needs a command, and `health` names it. With a monthly reboot of five other hosts, that is one death in 600.
A cloud that reports destroyed machines gives that command by itself.

## What a review found

- In format 3 the record is only in memory, so a rolling upgrade forgot a reboot. A cell now removes no host for silence until it uses format 4.
- A change was settled while the silent host counted as lost, and `give-up --undo` then took that loss back. Every change now counts again while such a host stays silent.
- A host that the cell had never heard passed for one that never ran, though it had joined the two that were cut off. Only an accepted loss now excuses changed disks.
- The first tests passed with the rule switched off, because the two hosts shared an older group, and that kept the silent one. They now use two that share none.
