# A seal left an unknown match out of the feed

**State:** fixed. **Found by:** an independent test of seals on real hosts.

## How it showed

One host was down when a match was made, and the other two disks were then lost. The players heard of a cut-off, but a backend that followed the feed waited for ever.

## Cause

Only a replica that had a match archived it.

## Tried in vain

A player's ticket shows that the match was made, so the host that told that player of the cut-off also archived a status with nothing but the id.
A review found three wrong answers in that, and it was undone. The stub took the name of a returning disk's true cut-off, so hosts served different statuses and searches missed the match.
It outlasted a result that turned up. And a pass that outlived its match's replay gave the match a second event. A stub needs a name of its own, which every true object outranks.

If no player comes after the seal, no running process or disk of a cell of three has the id.

| Option | Why not |
|---|---|
| Believe a request for the id, or a spectator | An origin signs a ticket for any id, and a mistyped one would invent a match |
| Go through the idempotency keys | The host that missed the create has usually missed its key too. It was not built for larger cells |
| An event for the whole group | Released readers fail on an unknown kind of event |

## Fix

The feed has an event for the whole group after all, but only for a reader that sends `sealed=true`. A match's id begins with its cell and group, so a backend can find its own.
Every host tries to write the event until the register says that one has, so it needs no replica of the group. A group that is given up without a trace gets one too.

## Test

`the_feed_names_the_group_of_a_match_that_no_remaining_disk_knows`, `a_seal_reaches_the_feed_once_whichever_host_can_write_and_however_often_they_restart`.
