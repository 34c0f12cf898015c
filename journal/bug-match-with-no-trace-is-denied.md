# A live match whose group has no trace on any disk gets a 404

**State:** open. **Found by:** the work on an independent review's findings.

## How it showed

A group is founded while its third host is down, and the other two disks are wiped. Its match gets a 503 while another
group stands still. Once that other group's damage is accepted, it gets a 404, though nobody accepted the match's loss.

## Cause

The wiped hosts stop doubting once every replica in the cell has a leader. No disk names the lost group, so nothing waits
for an order about it.

## Fix

None yet. The match cannot be brought back, but the doubt could last until an operator ends it.

## Test

`a_match_that_only_two_wiped_disks_held_is_not_denied_after_an_order_for_another_group` is expected to fail.

## Cost

None.
