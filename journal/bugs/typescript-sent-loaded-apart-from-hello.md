# The TypeScript SDK sent `Loaded` apart from its `Hello`, and could keep a forged world

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

A spectator came back after its snapshot had been withdrawn and the match had ended. In 4 of 2,460 tries it was never told, and in a quarter of them with 2 ms between its packets.

## Cause

Each message was a WebSocket message of its own. The edge could send the rest of the match before it read `Loaded`.

## Fix

`Hello`, `WantAdvice` and `Loaded` go in one.

## Test

"a snapshot is named on each connection, and given up when it is withdrawn", in `web/test/client.test.ts`.

## Cost

None.
