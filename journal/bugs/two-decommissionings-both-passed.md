# Two decommissionings at once both passed the check for three hosts

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

In a cell of four, both hosts stayed given up and neither could leave. Sometimes one of the commands had been refused.

## Cause

Each host judged the two in its own order, and the registers merged both.

## Fix

The lowest host that answers is told first, and the rest only if it does not refuse. Two nodes that disagree on which hosts answer can still both get through; `give-up --undo` mends that.

## Test

`of_two_decommissionings_that_leave_too_few_hosts_one_is_refused_however_they_interleave`.

## Cost

An order waits for two syncs in turn.
