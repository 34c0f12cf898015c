# A cell was retired to an heir that could not read its format

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

The timelines of an upgraded cell's matches got a lasting 503 at an heir of a02fbb64.

## Cause

An heir was judged by its archive and its retention alone.

## Fix

Each of its hosts must also speak the format that the closing cell uses.

## Test

`a_cell_is_not_retired_to_an_heir_that_does_not_speak_its_format`, which failed without the fix.

## Cost

`close-cell` waits for the upgrade if every cell that shares the archive is older, or is kept back by `format_max`.
