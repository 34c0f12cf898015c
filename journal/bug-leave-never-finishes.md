# `leave` never finishes for a seat that has already left

**State:** open. **Found by:** an independent review (C4).

## How it showed

In both SDKs, a game that joined with such a seat's pass was still waiting 20 s after `leave`.

## Cause

The session ends only on a `Left` that comes after `leave` was called, and the room never repeats it.

## Fix

None yet. The SDKs should remember an earlier `Left`, and the edge should answer a `Leave` from such a seat.

## Test

`audit/known-issues/run C4` is expected to fail.

## Cost

None yet.
