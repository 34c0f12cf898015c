# A zone that alone had given another up archived by itself

**State:** fixed. **Found by:** a review of the known issues.

## How it showed

A zone that was cut off gave out results that only it had. The feed in the other two zones said that its reader had caught up.

## Cause

A write stopped needing two zones as soon as its host knew that the third was given up. The other zones had not heard of the order, and still believed that each object had a copy outside the zone.

## Fix

A zone that is given up counts until its hosts are removed, as long as two zones stay. A zone that is told that *both* others are lost still archives alone, since that is the way back. That is lost-hosts-run-on.

## Test

`a_zone_that_alone_has_given_another_up_keeps_its_covers_true`.

## Cost

If one zone of three is given up and a second is down, ended matches stay on their replicas until that returns or its loss is accepted.
