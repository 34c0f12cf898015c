# The archive takes a wiped host for a new one, which has lost nothing

**State:** open. **Found by:** an independent review (S10, S18).

## How it showed

By reading. One host has lost both its data directory and its folder, and another starts without its archive volume. An
object that only those two had then gets a 404 until the volume is mounted. If the other host is down instead, the feed
may give an empty page too soon, though its cursor passes nothing.

## Cause

Only a host's own data directory records that its folder was ever part of the archive.

## Fix

None yet. Counting every blank folder as a loss was tried, and stopped the feed or the repair whenever a host was added
beside a dead or emptied one. The other hosts could record whose folders have been marked.

## Test

`an_unmounted_folder_waits_beside_that_of_a_wiped_host`, which is expected to fail.

## Cost

None.
