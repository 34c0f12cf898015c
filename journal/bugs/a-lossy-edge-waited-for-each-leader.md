# An edge on a lossy path made its players wait afresh for each leader

**State:** fixed. **Found by:** a reading of the edge's code, after the audit's scenario `lossy-host` had broken P8 (failover within 2 s).

## How it showed

Three players waited 2.8 to 3.6 s for a turn while a host's paths to the other servers lost packets. That run was not traced, so this is a cause that fits it, and there may be others.

## Cause

An edge keeps a client for 1.1 s while it has no leader. That time began again whenever it heard of a new leader, even if it then heard nothing more from that one.

## Fix

A client is also sent away once its turn is 1.35 s late and the new leader has fallen quiet.

## Test

`a_player_does_not_wait_afresh_for_each_leader_that_its_edge_cannot_reach`.

## Cost

When two leaders die in a row, clients move to another edge sooner, where they must wait too.

## A later attempt to repeat it

`no_player_waits_long_at_an_edge_whose_paths_lose_most_packets` gives each path of one machine the stalls of a TCP that backs off. In 500 runs no turn was over 1.74 s late.
But 240 runs also pass without the fix above, so that model lacks something of the real run, and `lossy-edge-keeps-players` stays open.

The rest was [found later](a-lossy-host-kept-its-own-edges-players.md).
