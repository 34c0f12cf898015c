# What is archived is written once

*Partly overtaken. Eras are gone, and a group that may have lost a turn now stops: see [seal.md](seal.md) and [hold.md](hold.md).*

**The problem.** An independent review accepted a loss in a cell whose best remaining log was older than
the archive. A finished match came back to life. Ending it, as the runbook advised, replaced every copy of
its replay with a shorter one and put a different result in the feed. The same review made the feed skip a
result for good, once by garbling a read from a bucket and once by silencing a host. Tests on real
processes reproduced the revival and both skips before anything was changed.

The causes were that a write replaced whatever it found, that a group believed its own log about which
matches were live, and that a read returned `None` both for "not there" and for "failed its checksum".

## Writes

| Option | Verdict |
|---|---|
| Read first, and write if nothing is there | Two writers can both find nothing. |
| Refuse to replace, and do no more | A host that missed a match stores its own version in its own folder, and announces it. |
| **Refuse to replace, and adopt what is stored** | Chosen. |

A folder links a new file without replacing, and a bucket is sent `If-None-Match`. Before it archives a
match, a host asks the others for the replay and the status, and copies those if they exist. That costs
two small calls to each host for each match. A write to a peer no longer begins by asking for its checksum,
because a file can be visible before it is durable; the peer now syncs what it finds.

`object_store` cannot put a condition on an upload in parts. A second client that adds the header to every
request completes those uploads, which avoids a temporary object and a copy.

A match that is offered twice has its result announced twice, with the same contents. The first attempt may
have stopped between the status and the feed, and only a fourth object for every match could show that it
had not. The feed promises each result at least once, so the repeat was kept.

## Revival

| Option | Verdict |
|---|---|
| The command ends the archived matches afterwards | They play until it gets there, and for good if it dies first. |
| The leader holds back each unchecked room | Turns, feeds, listings, orders and relays would each need a guard. |
| **The group has no leader until it has checked** | Chosen. One condition covers everything but relays. |

A loss always begins a new era, so the check needs nothing from recovery. The era is part of the replicated
state, which makes a later leader repeat a check that was cut short. The price is that one unreadable match
holds up its whole group, and `health` says so.

The first design missed a second way back. An idempotency key can outlive the log that had its match, and a
late retry of the create then makes that match again. So for two hours after a loss, a create whose id the
leader has not just given out waits for the archive too.

## Unreadable is not absent

Every read now says `Found`, `Absent` or `Unreadable`. The feed used to pass over a batch if one host was
silent, reasoning that each batch has two copies. That is false once a disk has been lost. It now waits.
The cost falls on a reader that must cross an expired batch while a host is down: it gets a 503 until that
host is back or removed.

**Not simulated.** The simulator answers a group's question from its record of finished archive jobs. The
reading of half-archived matches is tested on real folders, in `crates/server/archive/tests/folders`.
