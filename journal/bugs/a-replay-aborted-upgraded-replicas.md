# During an upgrade, a replay aborted every upgraded replica

**State:** fixed. **Found by:** an independent test of limits and extreme input.

## How it showed

A replay with a backend's input was uploaded to a cell in format 1, and an old host led the new match. Both new hosts aborted at their next checkpoint, and again after each restart.

## Cause

Only a new leader checked the turns. The old one logged them and then refused them, while the new replicas applied them, and came to a state that format 1 cannot encode.

## Fix

An entry of format 1 refuses such a turn on every replica, as the old build does, so a log that has one loads. The API asks for the cell's format before it makes the match. The builds' other checks of a recorded turn were compared, and agree for two to eight seats.

## Test

`an_entry_of_format_1_loads_no_turn_that_a_build_of_that_format_refuses`, `a_replay_whose_turns_are_refused_leaves_no_match`.

## Cost

One more call for such an upload.
