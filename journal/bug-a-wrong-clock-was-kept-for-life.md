# A node that started with a wrong clock kept it for life

**State:** fixed. **Found by:** an independent review (D3).

## How it showed

A host started 13 hours slow, and NTP then put its machine right. It went on admitting expired passes and issuing
ones that no other edge took, while `health` passed.

## Cause

The wall clock was read once, so that a later jump would expire nothing.

## Fix

While the system's clock and the process's differ by over 2 s, the node asks the hosts of other machines for their
time each second. It takes the system's time if that is nearer to the median, so one jump still expires nothing.
`health` fails for a node that is a minute from the median.

If most of a cell started with the same wrong time, that cannot be told from a jump of all their clocks. The new
alert then fires, and the systemd unit waits for `time-sync.target` to make it rare.

## Test

`a_node_that_started_with_a_wrong_clock_fails_health_until_the_systems_is_put_right`,
`the_systems_time_is_taken_only_if_most_machines_bear_it_out`.

## Cost

A new call between nodes, and a new field in their reports.
