# Nobody was paged when every host was dead

**State:** fixed. **Found by:** an independent review.

## How it showed

With a whole cell down, the only alert was a ticket for each node. Nor did late turns page anyone.

## Cause

Every page came from a metric that only a running node serves.

## Fix

`IronfieldCellDown` pages when no node of a cell answers, and `IronfieldTurnsLate` when turns stay late for three minutes.

## Test

`crates/server/cli/tests/control/alerts.yml`, which `promtool` runs.

## Cost

With several cells, Prometheus's targets need the label `cell`.
