# A seal left an unknown match out of the feed

**State:** partly fixed. **Found by:** an independent test of seals on real hosts.

## How it showed

One host was down when a match was made, and the other two disks were then lost. The players heard of a cut-off, but a backend that followed the feed waited for ever.

## Cause

Only a replica that had a match archived it.

## Fix

A player's ticket shows that the match was made. So the host that tells that player of the cut-off also archives it, and tries until that has succeeded.

## What stays

If no player comes after the seal, there is no event. In a cell of three, no running process or disk then has the id.

| Option | Why not |
|---|---|
| Believe a request for the id, or a spectator | An origin signs a ticket for any id, and a mistyped one would invent a match |
| Go through the idempotency keys | The host that missed the create has usually missed its key too. It was not built for larger cells |
| An event for the whole group | Released readers fail on an unknown kind of event |

## Test

`a_match_that_no_remaining_disk_knows_reaches_the_archive_as_cut_off_once_a_player_comes`.

## Cost

Nothing but the id is known. So the status has `turns_lost`, no seats, no `result` and the default `spec`. It stays if a disk returns that has the match with no turn.
