# A rolling restart put all of a full cell's players on one host

**State:** fixed. **Found by:** an independent test of overload.

## How it showed

`health` passed 2 s after a host's restart. After the next stop, one host had 13,889 of 13,890 players. A decommissioned host's players likewise all went to the busy hosts, and none to a new one.

## Cause

A client moved to its standby whatever a `Move` listed, and a standby that had left a stopped edge never went back. A drain gave all its clients one list. `health` took players to spread evenly.

## Fix

Standbys go back, a `Move` lists the edges with room and binds the client, and `health` and `drain` wait for a restarted node's players. See [the decision](../remedies.md).

## Test

`health_waits_until_a_restarted_host_of_a_full_cell_has_players_again`, `a_standby_goes_back_to_its_own_edge_once_that_has_restarted`, `a_move_takes_the_standby_only_if_it_lists_its_edge` and `a_draining_edge_fills_an_empty_one_first_and_not_all_at_once`.

## Cost

A busy cell's rolling restart takes about 30 s more for each node, and `health` waits up to three minutes for a replacement. A drain takes up to 3 s more. Games with the SDK of 0.4 keep their standbys where they are, so they can still split 2 to 1.

## What an independent test then found

`health` still passed with the restarted host empty, and the next stop left 6,661 of 7,020 players on one host. The wait began only if a peer would be over 70% busy, by efforts that are some seconds old,
and a cell at its admission limit sits just there. A peer that would be left with every player now counts as crowded from 45%. `health_waits_though_the_others_efforts_are_from_before_they_took_its_players` shows it.
