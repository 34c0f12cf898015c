# A node that started with a wrong clock kept it for life

**State:** fixed. **Found by:** an independent review (D3).

## How it showed

A host started 13 hours slow, and NTP then put its machine right. It went on admitting expired passes and issuing
ones that no other edge took, while `health` passed.

## Cause

The wall clock was read once, so that a later jump would expire nothing.

## Fix

A node asks the hosts of other machines for their clocks, at its start and then every 10 s. If it is over 5 s from
the median, it reads the system's clock again if that agrees with the median, and otherwise borrows the median's
time. So one jump still expires nothing. A borrowed time never votes, so an error cannot outlive the machines that
have it. A node also reads the system's clock again if all systems agree with each other and with one process.
`health` fails for a node that is still a minute off.

If all of a cell started with the same wrong time, putting that right looks like a jump of all their clocks. The kernel tells the two apart: it knows
whether NTP has synchronised the clock. A node notes if its own time has ever agreed with a synchronised clock. If none has, and the systems of three
or more machines all agree, they are followed. For a day after any jump of the cell's time, the archive dates new objects by the later time and expires
by the earlier one. A first version guarded only the sweep, and a review lost replays with clocks that were all a month behind for 25 s.

If NTP had confirmed the old time, one of its two answers was wrong, and nothing says which. The cell keeps its time, the new alert fires, and
restarting one host moves all.

## Test

`a_node_that_started_with_a_wrong_clock_goes_by_its_cells`, `a_clock_gives_way_only_to_most_machines`,
`a_cell_that_started_with_one_wrong_time_follows_its_systems`, `a_jump_of_every_clock_shortens_no_objects_life_for_a_day`.

## Cost

A new call from each node to each host of its cell every 10 s, and a new field in reports. A node with the right
time follows a majority that agrees on a wrong one, for as long as it does. On machines without NTP, a wrong jump of every clock is followed too, and can expire passes.
The day of doubt also [held the feed up](the-feed-waited-for-what-had-expired.md) at first.
