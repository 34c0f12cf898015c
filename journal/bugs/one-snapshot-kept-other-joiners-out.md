# One large snapshot kept all other matches' joiners out of an edge thread

**State:** fixed. **Found by:** an independent review (M5, X6).

## How it showed

While a spectator downloaded 13 MiB slowly, a player of another match with a state of 21 bytes got `Overloaded` from every edge for 18 s.

## Cause

The snapshot filled the thread's cache, and a joiner that found no room only waited.

## Fix

A snapshot of over half the budget has a place of its own. Small snapshots, and those that a player needs, may go over the budget by
half. A joiner that still has no room after 2 s starts from the seed.

## Test

`slow_readers_of_other_snapshots_keep_no_joiner_waiting`.

## Cost

A thread's cache may hold one and a half times its budget, and two large snapshots besides, of which the second must be a player's. Threads still
do not share their copies, and the joiners of a further large snapshot play from the seed.
