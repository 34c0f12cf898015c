# Retiring a cell gave up a group of which no disk had a trace

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

Two hosts started on empty volumes, and a match that only they had held got a 503. `close-cell` and `retire-cell` succeeded with no `--accept-loss`. The match then got a 404, and its true disks could never be used.

## Cause

A host confirmed that its cell was empty from the groups that it held, and ignored those that might have left no trace.

## Fix

It refuses while its own disk is in doubt, and afterwards while the register has such a loss that nobody has accepted. The refusal names `accept-damage --untraced`.

## Test

`a_cell_is_not_closed_while_a_group_may_be_gone_without_a_trace`.

## Cost

A cell that has just been given an empty disk closes a few seconds later. A host's overview has one more field.
