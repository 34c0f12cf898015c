# An edge behind an unsteady link keeps its clients

**State:** open. **Found by:** an independent review (K11).

## How it showed

Behind a link whose delay swung between 10 and 380 ms, a player's turns were up to 371 ms behind, 11 times in 30 s.

## Cause

An edge looks at how slow its hosts are only when a client asks to return to it.

## Fix

None yet. An edge whose pings to all other hosts are slow should ask its clients to move.

## Test

`audit/known-issues/run K11` is expected to fail.

## Cost

None yet.
