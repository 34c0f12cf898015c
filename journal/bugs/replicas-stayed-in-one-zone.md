# After a zone had been away, groups kept two replicas in one zone for good

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

Four hosts were in zones a, a, b and c. The one in c was away for over a minute, and so was replaced. After its return, half of the new matches were on the other three, and stood still when zone a went down.

## Cause

Zones counted only when a replica was placed. A group that is in use never changed its members again.

## Fix

A leader adds a replica if two voters share a zone and a settled host with room is in one that the group lacks. Of four voters that all keep up, it removes one that shares a zone.
An independent tester showed that the first form of this added and removed a learner for ever if the copy filled it. A learner now counts whatever its room.

## Test

`a_voter_that_shares_a_zone_with_another_is_replaced_once_a_host_in_a_third_is_back` and `a_move_to_another_zone_ends_though_its_copy_fills_the_new_host`.

## Cost

Those groups are copied once more when the zone returns. `health` does not wait for that.
