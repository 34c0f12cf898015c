# The console opened an old fork in place of a new one

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

A fork's answer was lost, and the match played on and was suspended. Fork then opened the earlier, shorter one. No release had this.

## Cause

The console keeps an idempotency key until it has had an answer, and "all turns" had the same key at any time.

## Fix

The key of a match that is not playing is kept under its number of turns. While it plays, a second try still gets the first one's fork.

## Test

"a fork whose answer was lost does not stand in for that of the suspended match", in web/test/officials.test.ts.

## Cost

None.
