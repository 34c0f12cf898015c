# Across an upgrade, the retry of a rewound `from-replay` got a 400

**State:** fixed. **Found by:** an independent review of the changes to forks.

## How it showed

An older node made a match from a fork's replay, rewound past an assignment. The retry at an upgraded node got a final 400.

## Cause

This build refuses a replay that does not say who had a seat, and did so before it had looked the key up.

## Fix

A request with a key looks for an earlier try's match first, with the players that an older node takes. It never makes one.

## Test

`a_retry_gets_its_match_though_its_replay_does_not_say_who_had_a_seat`.

## Cost

Such a request needs the key's cells before it gets its 400.
