# Over WebSocket, the C library failed in an `atexit` handler

**State:** fixed. **Found by:** an independent review (C6).

## How it showed

A call that sent from such a handler failed, and the outcome was lost.

## Cause

The WebSocket library draws each frame's mask, and its handshake's key, from a generator in thread-local storage, which has been destroyed by then.

## Fix

The SDK uses only that library's parsers. It writes the upgrade, its messages and its pongs itself, with the system's random bytes.

## Test

`a_client_can_connect_and_send_while_its_thread_exits`.

## Cost

One more system call for each message that a WebSocket client sends.
