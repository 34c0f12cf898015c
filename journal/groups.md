# Groups: founded on demand, and found by a match's id

**Problem.** A match must be found from its id alone, creating one must be safe to retry on any host, "rooms
per group" must be a real setting, and a wiped host must never found a group a second time.

| Option | For | Against |
|---|---|---|
| A fixed number of groups, and a match's group by the hash of its key | Retries are free, and nothing is founded after the first day | Rooms per group follow the load, so a small cluster pays for empty groups. A new host gets work only by moving replicas. |
| A cell-wide Raft group that owns the table of groups | One place decides | A second state machine, and every founding waits for it |
| **Any host founds a group, under a random id** | No table, no second founding, and a new host fills up by itself | A retried create must be tied to its first id somewhere |

Only the last was built. How large a group should be was measured: see [batching.md](batching.md).

A match's id is its cell, its group and 64 random bits. Each host knows who leads each group of its cell from
gossip, and a wrong guess costs one forward.

**Idempotency keys** live in the cell's *directory*, an ordinary group with no rooms. A create picks an id,
claims the key for it, and creates whichever id won. A released match is remembered for twice as long as its
key, so a late retry cannot bring it back. If two directories are ever founded, all hosts settle on the lower.
We thought that harmless; the simulator found three ways in which it was not ([simulator.md](simulator.md)).

Founding with two hosts of three, and disbanding, came later: see [placement.md](placement.md).

**Segments are cut by the log.** A `Seal` entry makes every replica cut the same turns into the same file, so
repair is copying a file and a checkpoint holds no turns. A file for each room would have been simpler to
delete, at about 300 syncs a second on a large host. The price is that a segment stays until the last of its
matches is archived, so the disk holds more than the live matches need.

## Left undone

- Replicas move only when a host is given up. A new host takes new matches, not old ones.
- If all three replicas of the directory are wiped while other hosts run on, those keep pointing at it, and
  the cell takes no keyed create until all its hosts are stopped together. A botched restart of a test cluster
  showed this.
