# `retire-cell` trusted an heir that had changed

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

Between `close-cell` and `retire-cell`, the heir moved its own archive or lowered its retention. The order succeeded, and the retired cell's replays got 404s or were deleted.

## Cause

The order went by the list of heirs that `close-cell` had found.

## Fix

The closed cell's record keeps its hosts' tokens and retentions, and `retire-cell` asks the heir's hosts about them again.

## Test

`an_heir_that_has_changed_since_the_cell_was_closed_is_refused`.

## Cost

`retire-cell` is refused while one of the heir's hosts is down. A cell's record in etcd has one more field.
