# Full edges paid again and again for standbys that they refused

**State:** fixed. **Found by:** an independent review (the bursts).

## How it showed

After the fault in `burst-tls`, the survivors turned about 50,000 standbys away for lack of descriptors, each after its handshake.

## Cause

An edge learns what a connection is for only from its first message, and must take any caller, who may be a player. A refused client asked the next edge
after 1 to 10 s, although a failover fills them all alike.

## Fix

After `Overloaded` from any edge but home, both SDKs wait 4 to 40 s at once. They used to reach that wait only at the third refusal. Each refusal still costs its handshake.

## Test

`a_standby_that_is_crowded_out_is_not_replaced_for_four_times_the_usual_wait`, and its twin in `web/test/standby.test.ts`.

## Cost

A player whom one full edge has refused is without a standby for longer.
