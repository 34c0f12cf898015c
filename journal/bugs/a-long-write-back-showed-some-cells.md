# A write-back of several requests showed a new cell only some of the others

**State:** fixed. **Found by:** a review.

## How it showed

It was known from reading. Over 1.25 MiB of records go back to an emptied etcd in several requests. A cell that began between two knew a random part of the league, and could make a second match for a key.

## Cause

Keys rest on the rule that whoever knows a cell knows all that were listed before it. Nothing told a reader that more was to come. A reader also gave its view one record at a time.

## Fix

A write that leaves etcd without some known cell begins with a signed roster of all that its writer knows. A node that knows less than the roster takes no record and writes none, and `health` says why. The records of one read reach the view together.

## Test

`a_write_back_of_several_requests_shows_a_new_cell_all_cells_or_none` and `a_write_back_of_several_requests_begins_with_a_roster`.

## Cost

etcd has one more key, which older builds ignore. If every host that knows a missing cell is lost during a write-back, new cells wait until that key is deleted.
