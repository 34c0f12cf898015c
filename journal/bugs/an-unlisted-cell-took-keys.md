# A cell that etcd had not listed doubled keys, or stopped them everywhere

**State:** fixed. **Found by:** an independent test of a league of several cells.

## How it showed

When a lone cell was given etcd beside a second cell of its region, 20 retried keys had 40 matches. And four keyed creates at a new cell that etcd never
listed made most keyed creates fail at the sound cells, for good, while `health` passed.

## Cause

A node used a list of cells that no other node had. It left its own cell out of a region's list, and so missed its own keys. It put that cell into
other lists, and each key group that saw one then refused every list without it.

## Fix

A node that knows other cells takes no key until its own is listed, unless the create names that very cell.

A key group may still have heard of a cell that has no record: from an older build, or if every record was lost. The 503 and `health` now name that cell,
and `retire-cell --accept-loss` takes its number. A request lists the retired cells of every region, since such a record has none. That also mends
a retirement by a build that dropped the record's regions.

## Test

`a_lone_cell_that_has_read_etcd_and_is_not_yet_listed_makes_no_second_match`, `creates_at_a_cell_that_etcd_never_lists_stop_no_other_cell` and
`a_cell_of_which_no_record_is_left_is_named_and_can_be_retired`.

## Cost

Keyed creates at a joining cell get a 503 for about a second. The report that names the cell is of format 3, and a restarted host makes it only once a key has been refused.
