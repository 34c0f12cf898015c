# `save` succeeded with nothing archived

**State:** fixed. **Found by:** an independent test of outages.

## How it showed

While the archive refused writes, `save` answered 200 with no `archived_snapshots`, in a match with a snapshot every two seconds.

## Cause

The votes that the request meant were forgotten while it waited, which looked like a match whose seats have no snapshot.

## Fix

If only newer votes are left, and the snapshot that was meant is not archived, the request gets a 503. Its retry means a newer one.

## Test

`a_save_whose_snapshot_is_replaced_while_the_archive_is_down_does_not_succeed`.

## Cost

None.
