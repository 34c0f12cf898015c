# A game that is far behind stays with an edge that has gone silent

**State:** open. **Found by:** an independent reading of the Rust SDK.

## How it showed

A session with 256 KiB of turns to play does not leave a silent edge until it has read all that its socket holds. Meanwhile a player can be dropped, and an ended match can leave its replicas.

## Cause

A stream that is not read shows no silence. UDP notices after 15 s, and so does any transport whose edge hangs up or is killed. TypeScript never stops reading.

## Fix

None was built. Such a session could change its connection every few seconds. But a new connection needs a valid ticket, and every sound catch-up would pay for it.

## Test

`a_slow_game_replaces_an_edge_that_has_gone_silent` is expected to fail.
