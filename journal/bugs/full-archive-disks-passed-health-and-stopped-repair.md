# Full archive disks passed `health`, and one stopped the repair of the others

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

With all three archive volumes full, no match could be archived, and `health` said that all was well.
With one full and another wiped, 80 of 100 replays were still on one disk after a minute.

## Cause

A full folder was a problem only once a copy had failed to reach it, and a write that fails everywhere leaves no copy short.
A round of repair ended at the first partition in which any copy failed.

## Fix

A host whose folder has no room for repairs says so in `health`, unless it is handing its copies over.
A host that fails to take a copy is sent no more in that round, which goes on for the others and reports the failure at its end.
A failed comparison still ends the round, since a dead host would cost a timeout for each partition.

## Test

`health_names_a_full_archive_folder_though_no_copy_is_short`, `a_full_folder_does_not_stop_the_repair_of_another`.

## Cost

`health` fails once an archive's disk has less than one and a half times the reserve free. While a copy cannot be made, each round compares every partition, and then rests for as long.
