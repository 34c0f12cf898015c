# The chart gave gateways their hosts' settings, and always made cell 0

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A gateway exited on the `--archive` of its cell's `settings`. And cell 0 was rendered though `cells` did not list it, so a retired one would have started again.

## Cause

A cell's settings went to both roles. Helm merges a user's `cells` into the default, which had cell 0.

## Fix

Gateways do not get the flags that only hosts take. The default is empty, and the template supplies cell 0 only then.

## Test

`deploy/helm/check/render`, which also keeps that list of flags true. No pod was run.

## Cost

Values that list other cells, and relied on the default for cell 0, must list it.
