# A crowd with no standbys multiplies its own handshakes

**State:** open. **Found by:** an independent review (B2).

## How it showed

After a host died, full-size runs over TLS had 4,100 extra dials and 560 displacements, and gaps of 2.1 to 3.4 s.

## Cause

A client dials another edge after 250 ms. In a burst every edge is slow, so it joins every queue, and the loser's `Hello` takes its seat.

## Fix

None yet. Both SDKs and the protocol should race later, and never against an edge that has answered.

## Test

`a_cold_crowd_does_not_multiply_its_own_handshakes` is expected to fail. `audit/known-issues/run B2` needs a quiet machine, and is only reported.

## Cost

None yet.
