# One spectator made a cell refuse every match

**State:** fixed for packets, and lessened for honest spectators and for requests. **Found by:** independent tests of the guards (X11) and of overload (L6).

## How it showed

A spectator sent 250,000 empty, authentic packets a second. A cell with 20 seats called itself 0.95 busy, and refused 15 of 15 creates. A thousand honest spectators raised a cell's busy ratio by up to a half, and so did a read-only key's requests.

## Cause

Time counted as a cost of live matches unless something said that it was not. Only an edge's tasks, strangers' packets and the replica thread's surveys said so.

## Fix

A UDP packet now counts only if it is a player's, and within 250 a second. An edge shares out the time for receiving and sending by that count, the time for reading hosts by the turns that some player wanted,
and WebTransport's time by the writes that were players'. Waits for a core and a full link count only for their live share. A new address gets one challenge in 20 ms.
The replica thread leaves out every call, and every iteration that only calls needed.

The spectator's flood now makes the cell refuse nothing. A thousand honest spectators changed the busy ratio by +3, +6 and -6% in three runs, against +12% in one run of 0.4.
A key that asked for one status on 120 connections took an idle cell from 0.02 to 0.06 busy, where 0.4 reached 0.10.

**It costs** a comparison and three additions for each packet received, two additions for each one sent, and 16 bytes a connection. An edge reads the clock twice more in each pass and once for each batch sent.
The replica thread reads its processor time once in each iteration, and twice for each call.

**Still counted:** a leader's sending to edges that have only spectators; the API's threads, up to half of the live work; and a link that a flood has filled, which a node cannot tell from one that its players have.
We tried to believe a shortage only above the most clients that a node had served. A cell that fills slowly would then never learn its limit, so that was dropped.

## Test

`only_a_players_packets_are_live_and_only_as_many_as_a_game_needs`, `a_burst_from_a_new_address_gets_one_challenge_which_is_not_live`, `turns_that_only_spectators_want_are_counted_apart`,
`the_time_of_packets_and_copies_that_are_not_live_is_counted`, `a_full_link_counts_only_for_its_players_share` and `a_wait_for_a_core_counts_only_for_the_live_share_of_the_work`.
