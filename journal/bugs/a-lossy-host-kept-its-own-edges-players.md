# A host on lossy paths kept its own edge's players

**State:** fixed. **Found by:** the audit's scenario `lossy-host`, in which three players waited 2.8 to 3.6 s. It was the known issue `lossy-edge-keeps-players`.

## How it showed

The simulator's earlier model stalled a whole path at once, and never gave over 1.74 s. Real connections back off one by one, so a host may hear a peer
while its edge does not. With each packet lost by itself (`Fault::LossyPathTo`), 3 runs of the 40 that lost 60% broke P8, by waits of 2.02, 2.79 and 2.86 s.

## Cause

An edge sent its clients away only once their leader had gone silent or closed the feed. Two cases escaped that.

1. The leader was the edge's own host, which answers every ping. It had been deposed after 0.2 s, but stepped down only after 1.7 s, since it allows for its measured round trips.
   The edge's own 1.1 s began then.
2. A player that another edge had sent away dialled the lossy edge, and waited there afresh.

## Fix

An edge to which most hosts of its cell are slow to answer sends a client away once its turn is 1.35 s late, whoever leads. It also refuses, once, each client that comes to resume.

## Test

`no_player_waits_long_at_a_leader_whose_paths_lose_packets`. The audit's own run was never traced, so it is only the lengths of the waits that tie it to this cause.
