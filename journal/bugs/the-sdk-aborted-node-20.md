# The TypeScript SDK aborted Node 20

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

A recorder of 30 spectators died in 28 of 48 runs, with "Fatal error: unreachable code" in V8's deoptimiser. Node 22 was not affected.

## Cause

That V8 inlines a call into WebAssembly that returns a reference, and cannot deoptimise the caller during the call. Nine of the session's methods returned one.

## Fix

The modules are built without reference types, so that no function can return one. Changing the nine signatures would have left the next method to bring the crash back.
Values now cross as indexes into an array of the glue's. What that costs in time was not measured.

## Test

`web/test/deoptimised.test.ts` forces the deoptimisation, and aborted Node 20 without the fix.
