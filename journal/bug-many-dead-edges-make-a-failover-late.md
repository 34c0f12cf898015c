# A failover takes over 2 s if several edges have died earlier

**State:** open. **Found by:** an independent review (the simulator).

## How it showed

Four of seven gateways had died in silence when a fifth did. Its clients, who had no standbys, were up to 2.16 s late. With three they were 1.84 s late, and before the change below 1.47 s with four.

## Cause

To [keep a cold crowd from multiplying its handshakes](bug-cold-crowd-multiplies-its-handshakes.md), a client tries a second edge only once its turn is 1.4 s late, and one more every 250 ms.

## Fix

Not tried yet. That change stays, since its bug took only one failure. A client could be told sooner which edges are gone.

## Test

`a_client_is_in_time_though_many_of_its_edges_died_earlier` is expected to fail.

## Cost

None.
