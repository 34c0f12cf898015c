# A host that remembered an abandoned era unseated every later leader

**State:** fixed. **Found by:** reading, during the work on [a returning host](a-returning-host-reuses-an-era.md).

## How it showed

A group went on after an accepted loss, and then all the hosts of that era were lost too. The second order was given on a slower clock, so its era was the lower.
The group then held an election every second, until its hosts were restarted.

## Cause

A host remembers the highest term in which it has heard of a leader, and its replica makes a survey if that is of a later era than its own. The memory never
went back, so the replica took itself for left behind whenever it had a leader.

## Fix

A leader that has not announced itself for three seconds gives way, in that memory, to the leader of a lower era.

## Test

`a_host_that_remembers_an_abandoned_era_plays_on_in_a_lower_one`.

## Cost

None.
