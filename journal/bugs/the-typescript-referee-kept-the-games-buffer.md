# TypeScript's `adjudicate` made an honest winner forfeit

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

If `outcomeOf` returned a view of memory that the game wrote again, as one in WebAssembly may, the true outcome changed under the referee, and both seats were dishonest.

## Cause

It kept the reference while the later turns were played.

## Fix

It copies the first answer.

## Test

"the true outcome is kept though the game writes its memory again", in `web/test/result.test.ts`.

## Cost

None.
