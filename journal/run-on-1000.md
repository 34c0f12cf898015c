# The run on 1,000 machines

## The questions, written before the run

1. Does the whole league, of 300,000 matches in 200 cells, get no wrong answer while the brief's failures happen, 1% of the machines fail at once, and etcd stops?
2. Does anything grow with the number of cells: etcd's load, the cells' knowledge of each other, or a match with 15,000 spectators?
3. How far are its times from the bounds, now that [clients stay in a cell that is slow all over](crowded-cells.md)? We expect a miss, since [the rehearsal's control](dress-rehearsal.md#the-rehearsal-and-its-control) missed too.

The rule for starved bots is [the rehearsal's](dress-rehearsal.md#the-rule-fixed-before-the-run), unchanged. The build is fb720dd5, guided by a profile of `workloads/training.toml` as the production build is.

## The answer

**The machines were refused, so the run was not made.** On 10 January 2027 the pool allowed no cluster of over 500 machines, and did not say that we could ask again. None of the questions is answered.

We made no run on 500 in its place. It would have cost about 250 core-hours, and 192 of the 200 that were set aside for smaller runs had been spent.
So the largest run is still [the one on 500](thousand-machines.md#the-run-on-500), of an older build, and the largest of this version is [the rehearsal on 100](dress-rehearsal.md).

The procedure in [deploy/league](../deploy/league/README.md#the-leagues-run) is ready. Just before the request, `rehearse` played it with this build as ten hosts, on one machine whose cores other work had filled.
Every input was delivered once and every ended match was in the feed. P8, P10 and P12 broke there, with bots that were themselves up to 2 s late, and 12 keyed creates failed.
