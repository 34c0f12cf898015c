# Each edge that was cut off from a leader held a client for another 1.2 s

**State:** fixed. **Found by:** an independent review (N4).

## How it showed

A leader lost its links to three hosts, but kept its majority. A player tried those three edges in a row, and had a gap of 2.4 to 2.6 s.

## Cause

An edge counted the time for which a client may wait for a leader from when that client came, however long the edge itself had been cut off.
It said `Alive` meanwhile, so the client tried no other.

## Fix

An edge whose path to the leader has failed for about a second refuses a `Hello` at once. It does so only once for each pass. Otherwise the clients
of a group that has no leader at all would dial without a pause, and be backing off when one is elected.
At first that refusal was remembered after the path had healed, so a second cut within 30 s had the old gap. It now counts only for its own outage.

## Test

`an_edge_that_has_long_been_cut_off_from_a_leader_turns_a_newcomer_away_at_once_but_only_once`,
`a_refusal_in_one_outage_does_not_use_up_that_of_the_next`, and `audit/promises/run cut-edges` on real processes.

## Cost

While a group has no leader, each of its clients makes up to one more handshake at each edge thread.
Each refusal doubles its back-off, which added about 200 ms to the worst gap in a simulation of one edge with 12 threads.
