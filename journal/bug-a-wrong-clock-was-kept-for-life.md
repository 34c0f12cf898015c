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

If all of a cell started with the same wrong time, that cannot be told from a jump of all their clocks. The new
alert then fires, and restarting one host puts all right. The systemd unit waits for `time-sync.target` to make that
rare.

## Test

`a_node_that_started_with_a_wrong_clock_goes_by_its_cells`, `a_clock_gives_way_only_to_most_machines`.

## Cost

A new call from each node to each host of its cell every 10 s, and a new field in reports. A node with the right
time follows a majority that agrees on a wrong one, for as long as it does.
