# The read-only key could hold a node's whole API up

**State:** fixed. **Found by:** an independent review (G3).

## How it showed

70 connections showed the key once, and then sent headers that are costly to decode. `/readyz` took 8 s, and an operator's call 13 s.

## Cause

Only connections with no key were read a little at a time.

## Fix

Every caller that is not a node is. A kept connection only gives the others their turn, and does not rest.
One that is uploading a replay has a longer turn: with an equal one, a second review saw 8 MB take 140 s beside such a flood. That still left 40 s,
which [another fix](a-flood-of-headers-slowed-an-upload.md) has mended.

## Test

`a_kept_connection_gives_the_others_their_turn_too`.

## Cost

A kept connection takes one read for each KiB.
