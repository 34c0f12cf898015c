# A UDP client keeps an edge that no longer hears it

**State:** open. **Found by:** an independent review (D5).

## How it showed

With UDP blocked towards the server, an input took 8 s. With only large packets blocked, one took 16 to 30 s.

## Cause

The client times only silence, and never gives up on bytes that stay unacknowledged while it hears the other end.

## Fix

None yet. It should time those bytes too.

## Test

`audit/known-issues/run D5` is expected to fail.

## Cost

None yet.
