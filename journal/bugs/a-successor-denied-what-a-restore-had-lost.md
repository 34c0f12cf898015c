# A successor gave 404 for a retired cell's matches that a restored store had lost

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

The store went back to before a retired cell's last match. Its successor had stored nothing since. Every host answered 404 for the match, and `health` passed.

## Cause

A host looks only for its own check-in and its own cell's last batch, and both were older than the backup.

## Fix

A host checks in when the list of cells that it has inherited changes. Any backup from before the retirement lacks that check-in.

## Test

`a_store_that_goes_back_to_before_a_retirement_denies_nothing`.

## Cost

One check-in for each host and retirement, within 5 s of it. No format.
