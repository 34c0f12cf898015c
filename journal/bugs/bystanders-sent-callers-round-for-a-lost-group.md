# Callers were sent from host to host for a group that had gone

**State:** fixed. **Found by:** the simulator's seed 8041846 of `plain,forget,officials`.

## How it showed

All three disks of a group were wiped in a cell of eight. Its match got a bare 503 for ever, and never the answer that names `accept-damage`.

## Cause

A lookup ended at the first host that remembered a leader other than the asker. Other hosts remembered two different ones, so every asker was sent on.

## Fix

If the remembered leader is running, the lookup waits for its own answer.

## Test

`a_group_has_no_trace_though_its_bystanders_remember_different_leaders`, which failed first.
