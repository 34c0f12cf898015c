# The TypeScript SDK shares its own objects with the game

**State:** open. **Found by:** an independent review (C5).

## How it showed

When `save` returned a view of the world, no snapshot was ever served. When the game changed the `spec` that it was given, it never reconnected.

## Cause

The SDK keeps the saved state without a copy, and hands out the very `spec` with which it compares each `Welcome`.

## Fix

None yet. It should copy both.

## Test

`audit/known-issues/run C5` is expected to fail.

## Cost

None yet.
