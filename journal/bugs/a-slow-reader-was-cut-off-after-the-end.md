# A client that was still reading an ended match was cut off with `NoSuchMatch`

**State:** fixed. **Found by:** an independent review.

## How it showed

A spectator read an hour's match from its start, steadily and on one connection. A minute after the match ended it got `NoSuchMatch`, with a third of the turns still to come.

## Cause

The leader released a room `--linger-s` after its end, whoever was reading it.

## Fix

That time now counts from when the room last had a feed, which an edge keeps open while it has a client there. Requests for pages would not do as the sign, since buffers can hold minutes of turns.

So that no client can pin a room, it is released in any case after 60 times `--linger-s`, or as before if one of its replicas has half of `--rooms-max`.

A second review found two faults in our first fix. Any feed counted, so a client that had every turn and kept dialling held the room for the hour. A feed now counts only if a page of old turns was asked
for within ten times `--linger-s`. And the rooms that were kept could fill the cell, which refuses matches before any host is full. Hence the half.

A third fault was left for a time. A game that plays a long match at normal speed leaves its socket full for minutes. The edge hangs up after 30 s, and the room went a minute later, while the game
was still playing its buffers. The edge now tells the leader of a socket that has been full for 5 s, and the room then stays for the hour, unless a replica needs the room. It does not wait for the hang-up, because the edge may
die first. The leader logs it, so that the next leader waits too.

## Test

`an_ended_match_stays_until_its_last_client_has_gone`, `a_client_cannot_keep_an_ended_match_for_ever` and `a_client_cannot_keep_an_ended_match_on_a_disk_that_is_out_of_room`.
For the second fix, `a_client_that_reads_nothing_does_not_keep_an_ended_match` and `a_client_cannot_keep_an_ended_match_on_a_host_that_is_half_full`; the reader of the first three now asks for pages.
For the third, `an_ended_match_waits_for_a_client_that_is_still_playing_its_buffer` and `the_leader_is_told_of_a_client_whose_socket_stays_full`.

## Cost

A match that somebody has lately caught up with stays on its replicas a second or two longer. One with a slow reader stays for up to an hour, which each new leader counts afresh, and `close-cell` waits for it.
