# What the league pays for on small machines

## The questions, written before the runs

[The dress rehearsal](dress-rehearsal.md) had a p99 of 1,200 ms on 100 machines, where an older build had 131 on 500. One machine cannot say why, since nobody steals its time and a packet between its hosts costs almost nothing.

1. On 20 two-core machines at their full share, what do standbys, moves, live copies and the newer build each cost?
2. What does a cure of the worst gain by itself?
3. On 100 machines, with the rehearsal's workload, faults and bounds, is any client still dropped, or any join failed?
