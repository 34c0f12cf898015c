# A new cell beside an emptied etcd passes for the cluster's first

**State:** open, no fix is possible. **Found by:** an independent tester of the operator's tools.

## How it showed

etcd has lost its data. A new cell starts before any old one has written itself back. Until one does, a create that is retried at the new cell makes a second match.

## Cause

The new cell has only etcd to learn of others from. What it reads is just what a cluster's first cell reads.

## Fix

[A cell that saw the outage waits](a-new-cell-read-etcd-too-early.md). Making every first cell wait would only narrow the rest, since the old cells may be cut off from etcd for any length of time.
The runbook says to start no new cell until etcd lists the old ones.

## Test

`a_cell_that_begins_beside_an_emptied_etcd_does_not_take_itself_for_the_first`, which is expected to fail.

## Cost

None.
