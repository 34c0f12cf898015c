# TypeScript hung up during a long catch-up, and was taken for gone

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

A substitute played an hour's match from the seed, polling all the while, and was dropped after 30 s. A spectator that did so failed with `no_such_match` once the match had ended.

## Cause

A browser cannot stop reading a WebSocket. So with 16 MiB of turns waiting, the SDK disconnected until half of them had been played.

## Fix

A player keeps its connection and throws its turns away. Once it has room, it connects again and asks for them. A `Hello` for a turn in the future would save that traffic, but a held match would take it for a claim.

A spectator still hangs up, and so does a player whose match has ended. They come back every 5 s and take what fits, which the leader counts as reading.

## Test

`web/test/behind.test.ts`.

## Cost

Such a player downloads the rest of its match once more for each 8 MiB that it plays. The others make a connection every 5 s, and their games are told `connected` each time.
