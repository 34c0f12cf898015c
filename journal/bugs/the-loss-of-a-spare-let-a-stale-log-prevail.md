# The loss of a spare let a stale log prevail

**State:** fixed. **Found by:** an independent tester of recovery, in [an earlier fix](an-order-that-began-no-era-gave-way.md).

## How it showed

Hosts 2 and 3 were accepted as lost, and the group went on with 1 and two spares. Those three crashed, 2 and 3 were started, and the loss of a third spare was accepted there.
It had never held the group. When the three came back, 260 delivered turns were replaced by the stale log's, and no operator was asked.

## Cause

A leader logs the date of any accepted loss in the cell. A survey took that entry for an order against the other side.

## Fix

A survey sets a log of a higher era aside only if the other log shows that its own host was accepted as lost after that log's last order. Otherwise the logs are rivals, and an operator chooses.

## Test

`a_stale_log_does_not_prevail_by_the_loss_of_a_spare`.

## Cost

An operator must also choose if the later order named only some of the other side's hosts.
