# The order that accepted an emptied store accepted backups too

**State:** fixed. **Found by:** a review of recovery.

## How it showed

Every host was restored from a backup, and the store was empty, as after the loss of a site. `health` asked for `accept-archive`, which was the only way on.
The matches then resumed from the backups, and nothing had said that they might be backups. A store that was older than the backups had the same effect.

## Cause

A disk kept the mark of the store in which its due age counted, and any other mark reset that age. A host cannot read its record in an emptied or restored store
until that has a new mark, so its record was never overdue. The stories passed because they took records away and left the mark, which a real store does not do.

## Fix

A new mark excuses a record only if the host had found that overdue under the previous mark. So a true power cut that also destroys the store takes two orders,
one for the store and one for the disks. We did not add a second command, since `health` asks for each order in its turn.

An idle host wrote no record to a store that was accepted until its next compaction, and a power cut before that would now have needed an order. So each host stores its record again under a new mark.

A disk with no due age is still excused by the first order. That is one from a cell's first two minutes in format 4, or from before them.

## Test

`the_order_that_accepts_an_emptied_store_does_not_accept_backups_too` and `idle_hosts_put_their_records_in_an_emptied_store_once_it_is_accepted`.
