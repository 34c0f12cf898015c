# Over WebSocket, the C library fails in an `atexit` handler

**State:** open. **Found by:** an independent review (C6).

## How it showed

A call that sent from such a handler failed, and the outcome was lost.

## Cause

The WebSocket library draws each frame's mask from a generator in thread-local storage, which has been destroyed by then.

## Fix

None yet. The SDK should draw the masks itself.

## Test

`audit/known-issues/run C6` is expected to fail.

## Cost

None yet.
