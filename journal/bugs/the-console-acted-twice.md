# The console acted twice on a double click or a retry

**State:** fixed. **Found by:** an independent test of the console in a browser.

## How it showed

A second click undid a pause, or killed a second host. A fork whose answer was lost was made again.

## Cause

A button turned into its opposite as soon as the first order was done. A page could hear of a new leader before it heard of the old one's death. A fork had no idempotency key.

## Fix

A button ignores clicks for a second after its action. Killing the leader first checks that all hosts run. A fork keeps its key until it has succeeded.

## Test

`web/test/officials.test.ts`.

## Cost

A button can be used once a second.
