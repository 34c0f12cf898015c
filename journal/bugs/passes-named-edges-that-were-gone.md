# Passes named only edges that were gone

**State:** fixed. **Found by:** an independent test of a league of several cells.

## How it showed

30 s after a cell's hosts had moved, 3 to 5 of 60 creates at another cell got passes with only the old addresses.

## Cause

While one caller fetched a cell's members, the others got the old list, whatever its age.

## Fix

A list is used for 10 s, and only while the cell's record is unchanged. After that every caller fetches, and fails if that does.

## Test

`nobody_is_given_a_list_from_before_the_cells_hosts_moved`.

## Cost

A burst of requests may fetch the same list several times.
