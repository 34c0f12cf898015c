# A visible page never freed a match that it had closed

**State:** fixed. **Found by:** an independent review (C8).

## How it showed

After 20 matches, all 20 runners were still in memory.

## Cause

A runner removed its hidden tick only at a later `advance`, which a game does not make after `close` or after the end.

## Fix

The session owns that tick, and stops it when it ends or fails. So a client that is renewed in a hidden page now plays on there too.
The tick is held weakly, so a match that the game leaves and drops before its last turns is freed as well.

## Test

`web/test/hidden.test.ts`.

## Cost

None.
