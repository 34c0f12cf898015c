# An unused gateway limited its cell

**State:** fixed. **Found by:** an independent test of [the fix before it](idle-hosts-counted-as-room-for-gateways-players.md). No release had it.

## How it showed

Three hosts took UDP, and one gateway of a quarter of a core offered only WebSocket and had no client. The idle cell had 1,400 seats free, and 21,300 without the gateway. It refused the 160th match at a busy ratio of 0.07.

## Cause

Admission took all dedicated gateways as one tier, and charged it for every new seat. But a client skips an edge that lacks its transport.
By the same mistake that gateway was the reserve of a large one for UDP, and large gateways for browsers were room for the hosts' UDP players.

## Fix

Each transport leads to the dedicated gateways that offer it, or else to the other nodes. Each such set is a tier. If all transports lead to one, it is charged for every seat, as before.
Otherwise each is charged for the share of the connected players whose transport leads to it, among 100 more, so that the first browser does not shut the cell. Spectators do not count.

To go by where players are would be simpler, but a new gateway has none and gets all the next. To presume an even split over transports would still have limited the idle cell to about 2,800 seats.

On real processes, once each, in a development build at a load average of about 30: the idle cell had 23,700 seats free and took 400 of 400 matches (21,214 and 400 with no gateway).
Three hosts and two gateways stopped at 4,900 players, and one gateway's death made a gap of 0.3 s.

**It costs** no format and no request to the store. Where transports lead to different nodes, a cell with no player yet is limited only as a whole, so a rush of browsers can overfill a small gateway.

## What is left

- A lone small gateway that offers the players' transport still limits its cell, because they do all go to it. Counting the hosts would fill it until it was shunned, again and again.
  Passes, standbys and homes must first send players past a busy gateway. `a_small_gateway_for_every_transport_leaves_the_hosts_room_in_use` is expected to fail.
- Nodes report work for all transports together. So once it has a browser, a large gateway for both counts as leaving all its work to a small one for browsers, which errs towards refusing.

## Test

`a_small_gateway_for_browsers_does_not_limit_players_who_use_udp`, and the others in `admission/tests/transports.rs`.
