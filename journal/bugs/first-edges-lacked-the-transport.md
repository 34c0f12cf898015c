# Lists of edges were cut without regard to transports

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

Behind 16 gateways that took only WebSocket, a native game never joined, though its pass listed three hosts that it could use.

## Cause

The Rust SDK kept the first 16 edges. So did a `Move`, and a pass kept the first 48.

## Fix

Each keeps that many of every transport.

## Test

`an_edge_is_tried_however_many_before_it_lack_its_transport`, `a_move_lists_edges_of_every_transport_however_many_gateways_lack_one` and `a_pass_lists_an_edge_of_every_transport_however_many_gateways_lack_one`.

## Cost

A pass or a `Move` is longer in a large cell whose edges differ in their transports.
