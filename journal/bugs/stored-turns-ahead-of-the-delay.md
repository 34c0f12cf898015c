# Stored objects can hold a live match's turns ahead of its spectators' delay

**State:** open. The manual now says who can read what. **Found by:** an independent test of the guards, which saw the first case once and read the others in the code.

## The cases

1. **A fork's replay.** A fork that ends is archived at once, and its `.replay` begins with its parent's turns, though the parent may be live.
   The API refuses it to a read-only key, but a CDN that serves the store's replays does not. The reader must know the fork's id.
2. **Live copies.** Whoever has the store's access key can read `live/`, which is up to 30 s behind the players, whatever the delay.
3. **A parent that has gone.** `ensure_ancestors_over` stops at a parent that has expired, or was lost with its cell, though the grandparent may be live.
   With expiry, the shared turns are older than the retention, so the grandparent must have been paused or very slow for all that time.

## What was considered

| Case | Change | Why not |
|---|---|---|
| 1 | Archive a fork only once its ancestors have ended | Its result would wait for another match, perhaps for days, and would have no copy in the store meanwhile |
| 1 | Refuse a fork within the parent's delay | Officials rewind live matches in just that way |
| 1 | Store such a replay under another ending | It would work, but needs a new format, and every reader of the archive must look for two names |
| 2 | Copy only the turns behind the delay | A lost cell would lose that many more turns |
| 2 | Encrypt the copies with a key of the cluster | `ironfield store` has those keys, and a rotation would make a lost cell's copies unreadable |
| 3 | Refuse when an ancestor has gone | A read-only key could never again fetch a fork whose parent has expired |
| 3 | Record every ancestor in a fork's status | It would work, and needs a new format |
