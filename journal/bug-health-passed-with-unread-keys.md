# `health` passed for a host that could not read its new keys

**State:** fixed. **Found by:** an independent review (K12).

## How it showed

One host's copy of `ticket.keys` was cut short after `add`. `health` passed, and after `use` that host refused every
new pass.

## Cause

A failed reload was only logged, and nothing compared the keys of different nodes.

## Fix

Each node's report has the reason of a failed reload, and a digest for each kind of key. `health` fails on such a
reason, and on digests that differ. The runbook waits for `health` between the steps.

## Test

`health_fails_until_every_node_has_read_each_step_of_a_rotation`.

## Cost

A node's report changes its layout. `health` fails while keys are being copied. It compares nodes within a cell
only.
