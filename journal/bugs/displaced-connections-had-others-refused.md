# One spectator made an edge refuse all other spectators and standbys

**State:** fixed. **Found by:** an independent review (X5).

## How it showed

One pass reconnected without end, and read nothing. All 20 spectators and standbys of another match got `Overloaded`.

## Cause

A displaced connection keeps its unsent bytes while it lingers, and those counted towards the memory beyond which only players are admitted.
Its UDP window was in no budget at all.

## Fix

Connections that are closing have a budget of their own, which counts their UDP windows. Beyond it, the one that holds most is closed at once.

## Test

`what_one_pass_leaves_unread_on_displaced_connections_keeps_no_spectator_out`.

## Cost

That budget adds an eighth to `--edge-memory-mib`. Under such an attack, a slow reader may lose the end of its match, and must connect again for it.
