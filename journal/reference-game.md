# The reference game

**The problem.** Every bot runs its own simulation, 1,500 of them share one core with a server, and some replay
36,000 turns before they start. Yet the game must expose any wrong byte, and its snapshots must be as large as a
workload says: at 200 KB, 1,500 copies are 300 MB, and as much again for each snapshot kept.

- **Padding is computed, not held.** It follows from the seed, in runs of 512 bytes of noise and 512 of zeros, so
  LZ4 halves it. It is really in the canonical bytes, the digest and the upload. The hash skips it; instead a load
  encodes the world again and fails on any difference. A test flips every bit of a state to check that.
- **A bot keeps a snapshot as a copy of its world**, under 1 KB, through `SavedState::lazy`.
- **One unit looks for enemies each turn**, and a unit that is hit fights back. Comparing all pairs would be 2,304
  distances a turn with eight seats, against 48. The price is that a unit can take 5 s to notice a neighbour.
- **Every input byte goes through a one-to-one mix** that is part of the state and drives the damage rolls, so a
  difference never heals, even if the order meant nothing.

**Measured** with the crate's `step_cost` example, one run, on a lightly loaded machine with everything in cache.
Bots that share a core will miss the cache and pay more.

| Seats | Step | Hash | Encoding 200 KB |
|---|---|---|---|
| 2 | 116 ns | 63 ns | 17 µs |
| 5 | 288 ns | 158 ns | 16 µs |
| 8 | 445 ns | 246 ns | 16 µs |
