# A host that was cut off deleted replays by a retention that the cell had lifted

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

One host was cut off from the others, but not from the bucket. They were restarted with no retention, and it went on deleting replays, even after it had been decommissioned.

## Cause

A sweep went by what each host had said last, however long ago.

## Fix

A sweep of the replays or the index first asks the hosts for their retentions, and needs answers from most machines. It asks again every 5 s, and stops if too few answer or the retention has grown. The index drops a file only once the replays have been swept that far. The feed's retention is fixed, so its sweep asks nobody.

`retire-cell --accept-loss` still lets an heir expire what it inherits by its own retention. A cell that was never closed has recorded none.

## Test

`a_host_that_is_cut_off_expires_nothing_until_it_hears_the_others_again`.

## Cost

Nothing expires while half of the machines are silent, until they return or their loss is accepted.

## What a review found

At first the index dropped a file only after a whole sweep of the replays. The sweep of the index usually deleted it sooner, so a sound cell's searches were incomplete for a while.
It again drops a file as soon as that has expired, but has the retention confirmed first. The review's script, which takes 100 s, shows that cured. No test here covers it.
