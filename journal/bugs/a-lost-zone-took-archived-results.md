# The loss of one zone took archived results

**State:** fixed. **Found by:** an independent review.

## How it showed

Of nine hosts in three zones, one zone was lost for good. The feed then lacked a third of its results, and `health` passed.

## Cause

The archive counted its copies by machine alone.

## Fix

Writes and repair [choose by zone too](../archive-repair.md#zones).

## Test

`old_and_new_objects_are_in_every_zone_once_health_passes`, `an_object_is_stored_in_two_zones_whenever_two_take_it_and_never_in_one_of_three`.
