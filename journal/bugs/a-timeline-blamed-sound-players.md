# A timeline blamed sound players

**State:** fixed. **Found by:** an independent test of desyncs amid faults.

## How it showed

That test put 15 of 583 stalls down to players whose lines were sound. We then ran 512 simulations, of eight faults and four lengths. Players were blamed in 20 of 64 drains, 4 of 64 kills, and 36 of 64 runs
in which a machine received no packets. Power losses, freezes, cuts and machines that sent nothing blamed nobody.

## Cause

A lost connection is a stall even if the turn comes in time. The leader took it for the edge's doing only if that edge had fallen silent, which one that drains has not.

## Fix

Such a stall is the edge's if the seat connected again just then. A player who closes its own connection, and is back within a period and 150 ms, looks the same.

An edge that receives nothing still sends heartbeats, and its players' stalls are long. It now tells the leader when a turn is 150 ms overdue.

## Test

`a_connection_that_its_edge_closed_is_not_put_down_to_the_player` and `a_stall_at_an_edge_that_hears_nothing_is_not_put_down_to_the_player`.

## Cost

The minutes that a drain makes rough now count as the servers'. The edge's message needs format 3.
