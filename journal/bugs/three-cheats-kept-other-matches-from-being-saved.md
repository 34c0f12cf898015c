# Three lone cheats kept other matches on their host from being saved

**State:** fixed. **Found by:** an independent test of a suspicion in the journal.

## How it showed

Three solo matches each vouched for 64 MiB, and sent it at 100 KB a second when they were saved. An honest duel with a state of
1 MiB then took ten minutes to suspend, and kept no snapshot.

## Cause

The budget for snapshots on their way to the archive was granted by claimed size, strictly in order, and a grant lasted as long as
its upload did.

## Fix

A request does not count the grants that have been held for longer than its own upload should take, which is 10 s plus its time at
2 Mbit/s. If the oldest request does not fit, the smallest may go first. Since space can now be promised twice, a snapshot that
arrives when 256 MiB are already kept is dropped, and its match asks for space again.

Charging a grant as its bytes arrive was rejected: a cheat would send 60 MiB at once, and drip the rest. One fixed time for all grants
would let a burst of honest saves on slow links all upload at once.

## Test

`matches_that_claim_large_states_and_drip_them_keep_no_other_from_being_saved`,
`slow_uploads_that_all_come_in_the_end_are_kept_only_within_the_budget`.

## Cost

Cheats still delay a save by that time: 14 s for a state of 1 MiB, and 74 s for 15 MiB. If they claim no more than it does, it waits
that long for each 192 MiB that is ahead of it. An upload slower than 2 Mbit/s may have to be repeated, if the archive is down too.

## A fault of the fix

The smallest request could always overtake. An independent test saved 24 matches of 12 MiB again and again, and one of 15 MiB waited for 412 s.
Now the requests that have overtaken one must leave room for it. `an_endless_supply_of_smaller_saves_does_not_starve_a_larger_one` shows that.
