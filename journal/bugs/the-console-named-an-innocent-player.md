# The console named an innocent player for a divergence

**State:** fixed. **Found by:** an independent test of the console in a browser.

## How it showed

After a seat that had diverged was given to another player, the divergence's page named the newcomer.

## Cause

It read the seat's present player.

## Fix

It finds the occupant of that turn.

## Test

`web/test/officials.test.ts`.

## Cost

None.
