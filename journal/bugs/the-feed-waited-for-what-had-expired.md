# After the cell's time had been behind, the feed waited a day for batches that had expired

**State:** fixed. **Found by:** an independent review.

## How it showed

Every machine booted a month behind, and was put right. For a day, a reader that began at the start of the feed got 503s, and `health` asked for batches to be restored
that had been swept long before.

## Cause

For a day after a jump, the archive expires by the earlier of the two times. Readers went by that time too, and by it the missing batches were too young.

## Fix

Each host saves how far the feed has ever expired, and hears that from the others. A reader passes a missing batch that is older, if the later of the two times agrees.
A jump ahead still lets no reader pass a batch that had not expired before it.

## Test

`a_batch_that_has_expired_is_not_waited_for_after_the_cells_time_has_been_behind`.

## Cost

A batch is kept up to an hour longer, and each host writes `archive-id` once an hour. That file and `Whereabouts` have a new field.
