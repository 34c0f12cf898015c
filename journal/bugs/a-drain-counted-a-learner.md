# A drain counted a learner as a voter

**Found by:** an independent test of how a cell heals.

## How it showed

A drain that waited for a dead host's replacement was granted too early. After the SIGTERM, 3 to 8 of 12 matches had no leader.

## Cause

`groups_that_need` looked for any two current replicas. One could be a learner, and a group of four voters needs three.

## Fix

It counts voters only, against `majority_of`, which the replicas use too.

## Test

`a_host_is_needed_until_a_dead_voters_replacement_is_complete`.
