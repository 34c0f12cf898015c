# A failover took over 2 s if several edges had died earlier

**State:** fixed. **Found by:** an independent review (the simulator).

## How it showed

Four of seven gateways had died in silence when a fifth did. Its clients, who had no standbys, were up to 2.16 s late. With three they were 1.84 s late, and before the change below 1.47 s with four.

## Cause

To [keep a cold crowd from multiplying its handshakes](cold-crowd-multiplies-its-handshakes.md), a client tries a second edge only once its turn is 1.4 s late, and one more every 250 ms.

## Fix

That change stays, and so do all its timers. Racing more edges at the last moment would bring its bug back, since a frozen edge looks like a busy one.

Instead, an edge sends [`Advice`](../../docs/protocol.md#advice) to the clients that ask, with the nodes that are down. Those are the ones that gossip shows not to serve,
and for 15 s any that a host has suspected, because gossip may take nearly as long. Both SDKs try them last. The same clients are now at most 1.48 s late.

A tester found that this did nothing at a gateway. Gateways never call each other, so each took all the others to be down, which also kept them out of its `Move`
about replaced edges. A host's reply to a gateway's gossip now lists the gateways that serve.

A suspicion may be false, and would then send a whole crowd to fewer edges. So a failover's first attempt keeps to the pass.

## Test

`a_client_is_in_time_though_many_of_its_edges_died_earlier`, over UDP and streams, with dead and frozen edges;
`edges_that_are_said_to_be_down_come_last_but_for_the_first_attempt` and its twin in `client.test.ts`;
`only_those_who_ask_for_advice_hear_of_congestion_and_of_edges_that_are_down`; `a_gateway_advises_its_clients_of_just_those_gateways_that_are_down`, on real processes.

## Cost

Two bytes after each `Hello`, and a few more in a client's next packet whenever the advice changes. An edge knows nothing of other cells' edges,
and a client that does not ask is as late as before. Gossip's layout has changed.
