# A new cell trusted a restored etcd, and made matches twice

**Found by:** an independent test of the operator's tools.

## How it showed

etcd was restored from a backup that had cell 0 and lacked cell 1. Cell 2 started before cell 1 had been written back. Every retried create for cell 1's region made a second match there, and a search called itself complete without cell 1.

## Cause

A new cell was content with any confirmed record in etcd. That shows that etcd was not emptied, and says nothing of a restore.

## Fix

A new cell stays provisional until it has a record of every cell that the confirmed cells name. The first version had that host read etcd, so a new cell could not be confirmed while etcd was down, and three tests failed. It then writes its record as confirmed, so that its later starts ask nobody. That keeps the record's version: raising it made a `close-cell` at the same moment fail. 

An independent test of that found two faults. The first answer was believed, though it could come from a cell that had been down, so now every confirmed cell is asked. And gateways did not ask, so one that was upgraded first refused keyed creates in a cell that 0.4 had left provisional.
If no cell that answers knows of the missing one, this does not help.
`a_new_cell_does_not_go_by_an_older_one_that_has_missed_a_cell` shows the first fault. The second takes a host of 0.4, and has no test here.

## What it costs

One call to each older cell from each node of a new one. While every older cell is down, a new one takes no keyed create until they are retired, or it gets `init`. `a_cell_that_has_reached_neither_etcd_nor_a_new_cell_gives_no_search_as_whole` set its scene with such a create, and now leaves the key out.

## Test

`a_cell_that_was_added_beside_a_restored_etcd_gives_no_answer_as_whole`.
