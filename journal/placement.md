# Placement: a sick host costs only itself

*Partly overtaken. Anchors, stand-ins and the stamped invitation have since been replaced: see [recorded-membership.md](recorded-membership.md).*

An independent review found three ways in which one host harmed its whole cell. The figures here are from
its scripts, on real processes, before and after.

## A host that cannot be dialled

A host sends on the connections that it dials. One with a wrong `--advertise` was therefore heard by all and
heard nobody. Recovery waits for every live host, so it waited for ever.

The review suggested an exception in recovery and another in placement. We changed what "heard" means instead.
Every status echoes the receiver's last one, and a status without a fresh echo is ignored. A deaf host is then a
dead host to every decision, including those not yet written, and we already know those to be safe. Only
`health` tells the two apart.

| With one such host beside four sound ones | Before | After |
|---|---|---|
| A restarted host is ready | Not within 70 s | Yes |
| Creates that succeed | 376 of 536 | 600 of 600 |
| Groups afterwards | 193 | 9 |
| Sound hosts that are ready | 0 | 4 |

## Creating matches with two hosts of three

| Option | For | Against |
|---|---|---|
| Found with two voters, and add a third later | Needs no new message | If one of the two is lost first, the third host can never help: a majority of two is both. |
| Overfill the existing groups | Founds nothing | No use in a new cell, and entries grow without bound. |
| **Found with three voters, one of them absent** | It is then an ordinary group with a replica away | The second host cannot join by recovery. |

Only the last was built, since the others fail on behaviour and not on a figure. Turns need two of three voters
as always, so they are on two disks before anyone sees them.

Recovery waits for both other voters, in case the joiner has forgotten a vote or an entry (P19, stale nodes
wait). The founder's *invitation* proves that it cannot have. It carries a stamp that the joiner made in its
present run, before the group's id was drawn, so no earlier run knew the group. The joiner also checks that it
has dropped no replica since that stamp. If either check fails, it recovers as before. The absent voter always
does. A founder that hears nobody gets no votes, and drops its attempt after 10 s.

A full host refuses new replicas until it has room, and is replaced if another host has room first. A host whose
log takes no write for `replace_after` is replaced like a dead one.

| Creates that succeed, of up to 1,000 | Before | After |
|---|---|---|
| New cell, one host down | 0 | 1,000 |
| 270 matches live, one host down | 9 | 1,000 |
| One disk refuses writes | 0 | 1,000 |
| That host stopped 65 s ago | 0 | 1,000 |

## One key group for each cell

Suppose that the third host has never held the cell's key group, the founder is down, and the second is wiped.
The two that are up look exactly like a new cell. They used to found a second key group, and a retried create
then made a second match. We first wrote that this limit could not be removed. That was wrong: it can, at the
price of a wait. The simulator's seeds 2000224558 and 2000275321 made us look again.

Any two sets of hosts that may found must have two hosts in common, so that one is left when the other is wiped.

| Option | Why not, or why |
|---|---|
| Found only when every host is up | A new cell with any host absent takes no keyed create. |
| A flag that says "this cell is new" | It stays in the unit file, and is still there when the disk is wiped. |
| A pledge that two hosts save and gossip | It needs a new format, and a cell that lacks a host stays in the first. |
| **Two anchors, and an opening entry in the log** | Chosen. It changes no format. |

The anchors are the two lowest-numbered hosts. Founding needs both of them, and all other hosts but one. That
alone is not enough: an anchor may be heard at the founding and die before it saves anything, and the other two
then commit without it. So the group takes its first key only when both anchors, or three hosts, have it on
disk. After that it needs only a majority, like any group.

The price is that a new cell which lacks an anchor, or two other hosts, refuses keyed creates with a 503. It is
ready, and creates without a key work. The way out is `accept-loss` and not `give-up`, because the absent host
may be the only one that has the keys, and only `accept-loss` says that an operator knows this.

Seeds 2602108721 and 2602122066 met this limit at ad9b604, by cutting the link between the anchors for good in a cell's
first fifth of a second. The simulator now mends a link that it cut so early. A cell of four or more could open the
group on a spare host instead, but we have not built that.

Damage to every disk can also make a cell look new, as `--damage` seed 27 showed. So no key group is founded
while any replica is recovering, since a damaged one may be the key group. A host whose log has a gap, and that
hears of no key group at all, reports a stand-in for it until an operator accepts the damage.

At first any stand-in stopped the founding, so one disk that was damaged in a cell's first moments stopped keyed
creates for good (seeds 883000164, 883000979 and 883003413). A key group in use is on at least two disks, so a lone
stand-in is now passed over once every other host is heard and knows of no key group. Two stand-ins, or one and a
silent host, still wait. The price is that a cell with one damaged disk, whose other copies were all wiped without a
trace, passes for new. Nothing on its disks tells it from a new cell with one damaged disk.

## Groups that leak

A restarted host was given new matches before its groups had come home, and founded another group for them. Now
such a host is given no match while another can take it. Six rolling restarts took a cell from 4 groups to 22;
it now stays at 4.

Our first cure ended at 5. A host that has just started hears nobody, and so places matches on itself. The host
that would found the group now checks too.

## Disbanding

A group that has had no match, and given out no id, for two hours commits `Disband`. Two hours is twice the life
of an idempotency key, so no retry can still point at the group.

The hard part is that it must stay gone. A host restored from an old disk finds that nobody else holds the
group. It would take its own copy for the last one, and play on a match that has ended.

| Option | Why not, or why |
|---|---|
| Disband only when all three replicas agree | Does nothing about a disk that is rolled back later. |
| Never go on from a sole copy | That is how a group survives when its second host is wiped and its third never joined. |
| Tombstones in the directory | Recovery would depend on another group having a leader. |
| **Tombstones on every host** | Chosen. A replica that is alone asks every host, so one tombstone is enough. |

Hosts compare a digest of their tombstones in each status, so a wiped host gets them back. They are never
dropped: no age is safe against an old backup. At six bytes each, 300 a day come to 660 KB a year.

With `--disband-after-s 15`, a host that had held 801 groups went back to one, and to 1.5% of a core. Without
disbanding it stayed at 8.9%. Both are development builds.

We overlooked the edges at first. An edge asks only leaders, so the client of a disbanded group waited for
ever. The simulator showed it, and an edge now asks whether a group that has long had no leader still exists.

The two hours are counted by one leader, so a group whose leader changes more often than that stays.

## Which hosts share a machine

Each node counted as a machine of its own unless it was given `--machine`, and the first cluster's steps never gave one. An independent review
pointed out that containers could so put two replicas, or all copies of a replay, on one machine while `health` passed. The options were weighed by reasoning:

| The default name | What is wrong with it |
|---|---|
| The host name | Each container has its own |
| `/etc/machine-id` | A container has none, or its image's. Cloned machines share one, and would count as one |
| The kernel's boot id (chosen) | It changes at a reboot. A stopped host then seems to be apart from its neighbour, until it starts and its replicas move |

A name that an operator gives is believed, even if two names share a kernel, since `ironfield dev` and the load tester imitate machines that way.

Failing `health` for a cell on one machine would break every first trial. Counting it as one machine everywhere would turn off what a trial is meant
to show: zones, the reserve for a failure, and the correction of clocks. So such a cell behaves as if its hosts were apart, and `admin health` says that it is a trial.
Hosts that are found on two machines are no trial, and fail `health`.
