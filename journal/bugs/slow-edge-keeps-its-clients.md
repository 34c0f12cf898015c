# An edge behind an unsteady link kept its clients

**State:** fixed. **Found by:** an independent review (K11).

## How it showed

Behind a link whose delay swung between 10 and 380 ms, a player's turns were up to 371 ms behind, 11 times in 30 s.

## Cause

An edge looked at how slow its hosts were only when a client asked to return to it.

## Fix

A ping is late if it takes 250 ms longer than the best on its connection. An edge that has had one even 100 ms late says `Late` to that host, and the
host answers with the edges that say so too and those that do not. After three late pings over at least 4 s, and if most other edges are
prompt, the edge sends `Move` once a minute to each client of that host's matches, and lists the prompt edges. It refuses `Return` until 15 s after the last late ping.
A review found that a client which no other edge took went on dialling for the rest of its match. The SDKs now give a `Move` up after 10 s.

The host is the judge because an edge alone cannot tell its own slow link from a slow host, or from a network that is slow everywhere.
Gossip would not do, since gateways do not hear from each other.

## Test

`clients_leave_an_edge_behind_an_unsteady_link_and_are_late_no_more` and
`no_client_is_moved_when_the_other_edges_are_as_late_or_the_stall_passes`, in the simulator, with
`no_client_is_moved_when_all_paths_stall_briefly_together` and `a_move_that_no_edge_accepts_is_given_up_while_the_old_one_serves`. They replace a case on real processes.

## Cost

Two new messages between edges and hosts, which are sent only within 15 s of a late ping.
