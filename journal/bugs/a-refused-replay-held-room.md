# A refused replay held room

**State:** fixed. **Found by:** an independent test of limits and extreme input.

## How it showed

Uploads whose inputs were out of order got a 400, and left matches that stayed `loading` for ten minutes and filled the cell.

## Cause

The room's checks ran only once the match was made.

## Fix

The API first loads the turns into a room of its own.

## Test

`a_replay_whose_turns_are_refused_leaves_no_match`.

## Cost

Each turn is applied once more, on a blocking thread.
