# One machine's fault left a damaged batch of the feed that nothing could repair

**State:** fixed. **Found by:** an independent review (N1).

## How it showed

A host wrote a batch to its own folder, could not copy it, and was killed. That file was then torn. `health` failed, and
the feed answered 503 in place of every empty page.

## Cause

A batch that fails is never written again under its name, so its only copy had no source of repair. It could not be told
from the last copy of a batch that had been stored.

## Fix

A host writes a batch to its own folder only once another has it. A damaged batch that has no other copy all the same is
dropped if a later one shows that its write had failed. Otherwise `health` names the file.

## Test

`a_batch_is_not_written_here_unless_another_host_has_it`,
`a_damaged_batch_is_dropped_if_the_next_one_shows_that_it_never_counted`.

## Cost

None.
