# The TypeScript SDK shared its own objects with the game

**State:** fixed. **Found by:** an independent review (C5).

## How it showed

When `save` returned a view of the world, no snapshot was ever served. When the game changed the `spec` that it was given, it never reconnected.
`checkDeterminism` failed such a game too, though it was deterministic.

## Cause

The SDK kept the saved state without a copy, and handed out the very `spec` with which it compares each `Welcome`.

## Fix

It copies both, and the list of lagging seats. So does `checkDeterminism`.

## Test

"a game may change the spec that it is given, and the memory that it has saved", and "the determinism check passes a game that keeps its spec, and saves a view".

## Cost

One copy of the state at each `save`, which is once a minute by default.
