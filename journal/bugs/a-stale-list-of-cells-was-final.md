# A stale list of cells gave final answers

**State:** fixed. **Found by:** an independent test of a league of several cells.

## How it showed

A gateway that had just restarted, or a cell that was cut off from etcd, left a new cell out of listings and searches, and refused its region with a 400.
A starting node without etcd denied a retired cell with a 404. A gateway with no `region` denied its own cell's.

## Cause

Any record counted as knowing the cells, even one from the disk, and any call from a host as proof that there were none. Only etcd carried records from one cell to another.

## Fix

| Answer | Its proof |
|---|---|
| A page over all cells | This process has read etcd. If it cannot, a host has given it its list |
| 404 for a cell | Its record says that it is retired. Or a host of the founded cell has given an empty list, and no member uses etcd |
| 400 for a region | A read of etcd that was made for this request. Without etcd, a host's setting |

A cell also makes sure that each other cell has its record and its retirements, and gives it the whole list if not. A region's former name now gets the 400
too, unless the request is a retry. A fork of a match in no region stays among the cells that have none.

A cell that reaches neither etcd nor a new cell cannot know of it, and its pages do not name it.

## Test

`neither_a_hosts_call_nor_a_saved_copy_shows_which_cells_there_are`, `a_cell_that_is_cut_off_from_etcd_denies_no_region_and_is_told_of_a_new_cell`,
`a_gateway_with_no_settings_of_its_own_knows_which_regions_there_are`, `a_regions_former_name_serves_only_retries` and `the_fork_of_a_match_in_no_region_goes_to_a_cell_in_none`.

## Cost

While etcd hangs, a restarted node refuses keyed creates and pages for 5 s. While it is down, an unknown region gets a 503. Each change of a cell's record costs a small call
to every other cell. The three new calls are of format 3.
