# The run on 1,000 machines

## The questions, written before the run

1. Does the whole league, of 300,000 matches in 200 cells, get no wrong answer while the brief's failures happen, 1% of the machines fail at once, and etcd stops?
2. Does anything grow with the number of cells: etcd's load, the cells' knowledge of each other, or a match with 15,000 spectators?
3. How far are its times from the bounds, now that [clients stay in a cell that is slow all over](crowded-cells.md)? We expect a miss, since [the rehearsal's control](dress-rehearsal.md#the-rehearsal-and-its-control) missed too.

The rule for starved bots is [the rehearsal's](dress-rehearsal.md#the-rule-fixed-before-the-run), unchanged. The build is fb720dd5, guided by a profile of `workloads/training.toml` as the production build is.
