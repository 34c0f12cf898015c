# On a path with a small MTU, a client never joins and never tries TLS

**State:** open. **Found by:** an independent review (D4).

## How it showed

With an MTU of 1,100, a spectator had no turn after 62 connections, and a player had a gap of 5 s at the first large turn.

## Cause

The server retransmits at full size for ever. The small `Welcome` gets through, which the client takes as proof that UDP works.

## Fix

None yet. The client should count a connection that stalls in this way against UDP.

## Test

`audit/known-issues/run D4` is expected to fail.

## Cost

None yet.
