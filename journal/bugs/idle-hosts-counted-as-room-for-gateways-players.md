# Idle hosts counted as room for the gateways' players

**State:** fixed. **Found by:** an independent test of overload.

## How it showed

Three hosts and two gateways took 31,000 players at a busy ratio of 0.7, with both gateways 93% busy. When one died, gaps reached 8 s.

## Cause

Passes list dedicated gateways first, but admission added up the edges and cores of all nodes. In the same way, the gateways' cores counted as room for replicas.

## Fix

The dedicated gateways, the other nodes and the whole cell must each have room. **It costs** seats: two gateways take what one can carry, however large the hosts are.

## Test

`a_cell_whose_players_all_go_to_two_full_gateways_takes_no_match` and `gateways_cores_are_no_room_for_replicas`.
