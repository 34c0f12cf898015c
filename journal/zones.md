# Losing a zone

## The problem

Replicas were spread over zones, and little else was. An independent review found four things in a cell of three zones.

| What it did | What happened |
|---|---|
| Filled six hosts, and froze a zone | 349 of 2,285 players waited for up to 25 s, though `health` had passed |
| Looked at the passes of five hosts | 22% had the standby in the first edge's zone |
| Cut a zone off from the others | A client or two waited 3 s |
| Brought a zone back on blank disks | It asked for `accept-archive` and `accept-damage`, though nothing was lost |

## Room

With hosts in three zones, admission keeps back the largest zone of each resource. With two it does not, since one of them has the majority of each group.
Rooms also stop at what the smallest of three zones can hold, or groups would get two replicas in another. The review's trial of naming the zone as the `machine`
was not taken, because that counts one host's cores in each zone.

`health` fails if a zone cannot go. A second verdict beside the first would have let an upgrade proceed in an overfull cell, but no script would have read it.

A cell that is full of players has connections left for only a third of their standbys, and a player without one waits 450 ms before it even dials.
To count standbys in admission would cost a third of the seats. Over UDP they need no descriptor, so they now have places of their own.
Over TLS a cell that is full by its connections still fails over in 0.5 to 1 s.

## Passes

A pass is a ring in which neighbours are in different zones. The rest of the first edge's zone comes late, since a client that dials a dead edge waits there until its turn is 1.4 s late.

## A zone that is cut off

A host told its edges that it was cut off only if it heard no host at all. Two hosts of a zone hear each other, so each edge there kept a client for 1.1 s in the hope
of an election, and the next edge might be its neighbour. Now a host also says so if it hears only its own zone, and no majority of any group that it holds. The second half
matters after a long outage, when groups have been rebuilt with two replicas in one zone and can play on there.

## Blank disks: the archive

Two empty folders may have had the only copies of an object. The obvious rule, that two in one zone are harmless, gives wrong 404s in three ways:

- Two hosts of different zones die, and their replacements are started in one.
- An object is older than the zones, and repair has not spread it yet.
- A zone was given up, and the cell of two then wrote to one while the other was silent.

So each host records a **cover** in the roster that all hosts save: every object of mine is also on a host that is not one of these. It does so after a check of all its copies
among three zones. Any host withdraws it on seeing fewer zones, or those hosts in different ones, and an accepted loss outdates it. `health` waits until every host has saved every cover.
Folders that all lie within each other's covers count as one lost folder. The feed's end also answers while just those are silent.

A cover can be wrong only if a zone that is cut off has its names changed, or is told to give another up, then archives a match, and is wiped before any other host has heard of it.

## Blank disks: unknown ids

We first meant to ignore a shared loss within a zone here too. That would be wrong: a zone that is cut off can found a group on its two disks, and take matches.
But such a group's id [has a check](issued-ids.md), which keeps its matches from being denied whatever is recorded. The record of the loss is needed only for ids of format 1.
So a host notes in the register when it knows of no such group, and its later losses cast no doubt on an id without a check. That needs no zones at all.

The loss is still recorded, and `close-cell` still asks about it, since a cell's heir would deny those matches.

The known issue `two-wipes` is of another kind, and stays: it is about a record that a power cut undoes, in a cell with any zones or none.

## Blank disks: health and searches

After a shared loss, searches named the cell as incomplete while `health` passed, if the cell had three zones. `health` could not tell one blank zone, which is promised to need
no command, from blank disks in two. Both now read one record, and the hosts decide what goes into it.

| Option | Verdict |
|---|---|
| Let `health` fail after any shared loss | It is one line, but a blank zone would then need an operator |
| Record no loss within one zone, and change nothing else | Wrong, for the reason above: a zone that is cut off can found a group |
| Also keep every group from being in one zone alone | Chosen |

A group is founded with a voter in each of three zones, even if one of those is down, so its first commit needs two zones. The absent voter is replaced as usual, but no replacement
puts the third replica in the zone of the other two. The register keeps every zone that a host has been in, since a blank disk may come back in another.

It costs two things. A group that is founded while a zone is down has two copies until its third voter is replaced. And a zone that is alone founds no group.
What is left takes a false statement: a zone that is cut off, told that both others are gone, and then wiped before anybody else hears of that.

## Measured

`scripts/acceptance zone` fills six hosts with 14,724 players, at a lowered `--connections-max`, and takes a zone away twice. These are three runs on 24 cores of a quiet machine, in milliseconds.
No promise broke, and `health` passed within 2.5 s of each return.

| Cores waited, s | Longest gap at the first loss | At the second (bound 500) | After either return |
|---|---|---|---|
| 0.44 | 216 | **1,524** | 126 |
| 0.66 | 171 | 498 | 124 |
| 0.62 | 206 | **502** | 121 |

At the second loss some players had no standby. We had given standbys 85% of an edge's limit, but while a zone is away the other edges need 95%. Those that were refused probably went on round
their passes, as far as their own zone. The limit is now 128%. A player that has just gone home also opens its next standby at once, where it waited up to 10 s as if it were in a crowd.
After that, one run with a quarter of the players and the same 80 s between the return and the second loss had a longest gap of 166 ms. The full row [then held](peak-load.md), in one run.
