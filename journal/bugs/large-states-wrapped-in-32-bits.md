# A state of over 37 MiB killed a TypeScript player

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

A player who was asked for a state of 40 MiB trapped, and every later call threw. With a limit of 40 MiB, a joiner rejected a sound snapshot of 4 MiB.

## Cause

The LZ4 library computes its bound as `len * 110 / 100`, which wraps where `usize` has 32 bits.

## Fix

The SDK computes the same bound without the product, and compresses into its own buffer. `reports_per_turn` wrapped too, in a local match at 1 Hz,
and now counts in 64 bits. The other products of sizes in the SDK and the protocol were read, and fit. So do the room's, but for its check of an upload, which no local match makes.

## Test

`web/test/sizes.test.ts`, at 64 MiB. `reports_per_turn` has no test in 32 bits.
