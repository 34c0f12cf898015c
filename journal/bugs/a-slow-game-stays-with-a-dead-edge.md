# A game that was far behind stayed with an edge that had gone silent

**State:** fixed. **Found by:** an independent reading of the Rust SDK.

## How it showed

A session with 256 KiB of turns to play did not leave a silent edge until it had read all that its socket held. Meanwhile a player could be dropped, and an ended match could leave its replicas.
A spectator sends nothing, so it also missed a hang-up that waited behind unsent bytes.

## Cause

The session stopped reading, and a stream that is not read shows neither silence nor its end. UDP noticed after 15 s. TypeScript never stops reading.

## Fix

The Rust SDK, and so C and C#, reads its edge however far behind the game is. One call reads about 512 KiB from a socket at most, so that no frame is held up. A broadcast's viewer has no edge, and still waits.

To change the connection every few seconds would have kept the bound on memory. But that needs a valid ticket, and every sound catch-up would pay for it.

## Test

`a_slow_game_replaces_an_edge_that_has_gone_silent` and `a_slow_game_loses_no_turn_that_came_before_a_hang_up`, each for a player and a spectator.

## Cost

Unplayed turns wait in the client's memory. At worst that is the whole match, which is 320 MiB and about 100 bytes a turn.
