# A new cell that was first to find etcd again took itself for the only cell

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

A cell was started while etcd was down. etcd came back empty, or with records whose key had been retired meanwhile. For up to 12 s, ten of ten creates that were retried at the new cell got a second match.

## Cause

One read of etcd counted as the list of all cells, though the old ones were still backing off, and had not written themselves back.

## Fix

A node that knows no cell waits 10 s for records to appear, if its first read took over 2 s or found records that no accepted key has signed. The longest back-off is now 3 s.
At first the wait ended with the first record. An independent tester showed that a cell could then still take a number that was retired.
[A cell that has seen no sign of an outage](a-new-cell-passes-for-the-first.md) is still open.

## Test

`a_new_cell_that_has_waited_for_etcd_lets_the_others_write_themselves_back` and `a_waiting_cell_takes_no_number_whose_record_is_the_second_to_be_written_back`.

## Cost

A cluster's first cell starts 10 s later if it had to wait for etcd. Nodes try a dead etcd four times as often.
