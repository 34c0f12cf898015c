# Two cells could use the same node ids, and their edges then could not serve each other

**State:** fixed. **Found by:** an independent review (L15).

## How it showed

Both cells numbered their hosts 1 to 3. They passed `health`, but no spectator got a turn at an edge of the other
cell.

## Cause

An edge's dialers and upstreams were keyed by a host's id alone, so its own cell's host took the other's place.

## Fix

Dialers are keyed by cell and id. The edge's driver gives each host of another cell a spare id, which is all that
its core needs.

## Test

`an_edge_serves_the_matches_of_two_cells_whose_hosts_have_the_same_ids`.

## Cost

One more lookup in a small map for each frame from a host.
