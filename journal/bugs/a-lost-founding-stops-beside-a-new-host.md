# An empty group whose founding was lost needs `accept-damage` beside a new host

**State:** fixed. **Found by:** the simulator, as seed 1070005055 of `--officials`.

## How it showed

Host 2 founded a group while it was cut off, so no other host heard of it. Its disk was then rolled back and corrupted, which left only a note that the log had reached its founding, and may have gone further.
Host 4 joined the cell with a blank disk. Once all could talk, host 2 said that part of the log was on no disk, and the cell never became whole (P8).
The group had no match. The run's match was made in another group, and was played to its end.

## Cause

With no log left, nothing names the group's members. So `may_be_short` in `recovery/missing.rs` counts every host that is in doubt, and a new host is, since its disk might have been wiped.
That makes two, which could have committed turns together and both have forgotten them. The new host's doubt lasts until every replica has a leader, so waiting does not help.

The bug is older than the seed's failure. The test below fails at `6a5aa35d` too, where the seed passes because its corruption leaves the founding intact.

## Fix

Such a group is abandoned once the survey is complete, if some disk shows its founding, none shows more, and this host has never seen it led. It may have had turns on two disks that both forgot them.
But no order could bring those back, and [its id](../issued-ids.md) keeps its matches from being denied, so stopping gained nothing. A group whose id has no check still stops.

Two other ideas were weighed.

- Pass over a blank host that nobody remembers to have run. Those who knew it may be the damaged host and one on a backup.
- Name the voters in the note of how far a log has come. That changes the log's format and the survey, and needs an argument for members that changed in the part that was lost.

## Test

`a_founding_that_only_a_damaged_disk_had_is_given_up_beside_a_new_host`.

## Cost

`health` does not name such a group. If it did have matches, their 503s do.
