# New hosts under removed ids kept a cell from founding its key group

**State:** fixed. **Found by:** about one in 40 of the simulator's seeds of `plain,departures,founding`.

## How it showed

The power failed as a cell was founded, so no host took up the key group. Two hosts were then replaced under their ids. The cell made no match until an `init`.

## Cause

A key group that no host has is founded again unasked, unless two disks may have been erased. The successors' blank disks counted as such.

## Fix

A blank disk does not count if its id's last host was shown to hold nothing, and it has not been wiped since.

## Test

`a_cell_whose_founding_a_power_cut_undid_needs_no_init_after_two_hosts_are_replaced`, which failed first.
