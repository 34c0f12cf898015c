# After nodes had restarted at new addresses, one crash stranded every player

**State:** fixed. **Found by:** an independent review.

## How it showed

Two gateways restarted in turn, each under its own id at a new address, as pods do. A minute later the first was killed, and none of 200 players reached the second.

## Cause

An edge [tells its clients of new edges](replaced-hosts-stranded-clients.md) once others have gone, but knew those only by id. One that was back within a minute had not gone.

## Fix

The edge remembers addresses. One that a serving node has left counts as gone, and is announced even if that node is the only other edge.
The third that must have gone is now also counted for each transport, since many hosts that take only UDP had hidden the loss of every gateway that takes TCP.

## Test

`clients_are_told_of_an_edge_that_is_back_at_another_address`.

## Cost

In a small cell, each restart at a new address moves every client once, without a gap.
