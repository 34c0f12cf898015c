# A timeline blamed a player for its reload

**State:** fixed. **Found by:** a review.

## How it showed

An outvoted game waited for its snapshot, and the timeline listed a stall with the cause `player`.

## Cause

The SDKs timed the gap between two turns, though they had stopped the stream themselves and were waiting for others' upload.

## Fix

They stop that clock when they set a world aside, until the next live turn.

## Test

`a_slow_reload_is_not_reported_as_a_stall_of_the_players_line`, and its twin in `web/test/resync.test.ts`.

## Cost

A timeline does not show how long a reload took. SDKs of a02fbb64 still report it as a stall.
