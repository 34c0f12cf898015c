# A replay in the console ended on another hash than its match

**State:** fixed. **Found by:** an independent review.

## How it showed

An official played a replay to its end, and saw a hash that was not the match's final one.

## Cause

The page showed the world after the last turn. The final hash is that of the turn with `Ending`, and the game's clock runs on after it.

## Fix

From that turn on the page shows the final hash, which it computes itself.

## Test

The console's first test in `web/test/browser.test.ts`.
