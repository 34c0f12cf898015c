# A quitter got back in if its rival's answer met a frozen edge of another cell

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

As in [the case of the cell's own edge](a-failed-edge-let-a-quitter-back.md), but the rival played through an edge of another cell, which no pass names.

## Cause

Edges sent heartbeats only within their own cell, so the leader did not notice the silence.

## Fix

An edge also sends heartbeats to another cell's host while that leads a match of one of its players. The host watches each such connection by itself, since another cell's nodes may have the ids of its own.
It tells its rooms of a silence, and tells no edge, which would take the id for that of a neighbour.

## Test

`a_foreign_host_is_sent_heartbeats_only_while_it_leads_a_match_that_has_a_player_here`, `the_same_holds_for_an_edge_of_another_cell_whose_node_has_the_id_of_one_here`.

## Cost

Forty small messages a second on each connection between cells that carries a player. Spectators cause none.
