# A client that was still reading an ended match was cut off with `NoSuchMatch`

**State:** fixed. **Found by:** an independent review.

## How it showed

A spectator read an hour's match from its start, steadily and on one connection. A minute after the match ended it got `NoSuchMatch`, with a third of the turns still to come.

## Cause

The leader released a room `--linger-s` after its end, whoever was reading it.

## Fix

That time now counts from when the room last had a feed, which an edge keeps open while it has a client there. Requests for pages would not do as the sign, since buffers can hold minutes of turns.

So that no client can pin a room, it is released in any case after 60 times `--linger-s`, or as before if one of its replicas is full.

## Test

`an_ended_match_stays_until_its_last_client_has_gone`, `a_client_cannot_keep_an_ended_match_for_ever` and `a_client_cannot_keep_an_ended_match_on_a_disk_that_is_out_of_room`.

## Cost

An ordinary match stays on its replicas a second or two longer. One with a slow reader stays for up to an hour, which each new leader counts afresh.
