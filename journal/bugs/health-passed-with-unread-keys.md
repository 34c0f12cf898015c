# `health` passed for a host that could not read its new keys

**State:** fixed. **Found by:** an independent review (K12).

## How it showed

One host's copy of `ticket.keys` was cut short after `add`. `health` passed, and after `use` that host refused every
new pass.

## Cause

A failed reload was only logged, and nothing compared the keys of different nodes.

## Fix

Each node's report has the reason of a failed reload, and a digest for each kind of key. `health` fails on such a
reason, and on digests that differ. `admin health` also compares them with its own `--keys` folder, since a copy may
have missed a whole cell. The runbook waits for `health` between the steps.

## Test

`health_fails_until_every_node_has_read_each_step_of_a_rotation`,
`health_fails_if_a_step_of_a_rotation_has_reached_no_node`.

## Cost

A node's report changes its layout, and `GET /v1/cluster` gains `key_digests`. `health` fails while keys are being
copied.
