# Across an upgrade, a retry of `from-replay` for a lobby with a removed seat got a 409

**State:** fixed before any release. **Found by:** an independent review of upgrades.

## How it showed

The same key and body, sent to an old node and then to a new one, were called a different request.

## Cause

A request's fingerprint covers the removed seats. Only the new node finds any in a replay that has no turn.

## Fix

The fingerprint of such a replay leaves them out.

## Test

`a_removal_in_a_lobby_leaves_the_fingerprint_that_an_older_node_computes`.

## Cost

Two such replays that differ only in their removed seats pass for the same request under one key, as on an old node.
