# A host that was about to be removed founded the key group on itself

**State:** fixed. **Found by:** the simulator's seed 941058 of `plain,departures`, which [an earlier fix](a-leaving-host-was-given-a-group-and-removed.md) had not cured.

## How it showed

A host that was being decommissioned said that it held nothing. Before the command to remove it came, it founded the cell's key group, which then counted on the removed host's log.

## Cause

The lowest host founds a key group, and a founder was always a member.

## Fix

A founder that is being decommissioned chooses three other hosts. Only if too few of them are well does it still take part, since the cell would otherwise make no match.

## Test

`a_host_that_is_being_decommissioned_founds_the_key_group_on_the_others`, which failed first.

## Cost

None.
