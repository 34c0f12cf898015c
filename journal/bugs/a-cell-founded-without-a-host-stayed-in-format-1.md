# A cell that was founded without a host stayed in format 1

**State:** fixed. **Found by:** the simulator's seed 726314 of `plain,sizes,officials`.

## How it showed

A host of a new cell started and died, and `init` founded the cell without it. A match of nine seats then got a 503 for ever.

## Cause

A new format waits for every host that has run. That should mean in the founded cell, but an incarnation from before the founding counted too.

## Fix

The host that carried out the `init` uses its newest format as soon as its proposal comes back, if every node that it has heard speaks it. The others follow.
The register cannot say that a host was absent, since it is written in format 1. So a host that dies just after a founding still holds the format back, as in an upgrade.

## Test

`a_host_that_died_before_the_founding_does_not_keep_the_cell_in_the_first_format`, which failed first.
