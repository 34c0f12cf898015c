# A client that started from a snapshot did not know who was lagging

**State:** fixed. **Found by:** an independent reading of the SDKs.

## How it showed

`stats().lagging` was empty until the set next changed, though a seat was away or far behind.

## Cause

`Lagging` came only with a change, and the snapshot skipped it.

## Fix

The turn after a `SnapshotDue` repeats it, unless it is empty.

## Test

`a_client_that_starts_from_a_snapshot_learns_who_is_lagging`.

## Cost

A game may get the same set twice in a row.
