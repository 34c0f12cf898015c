# Idempotency keys when cells come and go

## The problem

A key's home is the cell that ranks first for it by rendezvous hashing. An independent review went from one
cell to two, and 29 of 60 retries made a second match. The create flow was also asynchronous code in the
API, which the simulator imitated and did not run.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Claim each key in its best two cells | It fails when two cells are added together, and every create needs two cells. |
| Ask every cell for every key | The cost grows with the cluster, and one dead cell stops all creates. |
| Let young cells defer to older ones for an hour | In a new cluster every cell is young, so this is the option above. |
| **The home asks the others until each says that it has no more of its keys** | Chosen. Cells that begin together ask each other once. |

Asking a cell also tells it of the asker, in its log, and it then refuses callers whose list of cells lacks
the asker. Such a caller asks etcd whether the missing cell has retired. A key whose match is in another
cell is claimed there too, so that it outlives its home. The decisions are `Creation`, which does no I/O.

## What we got wrong

A randomised test interleaves tries, stale lists, and cells that are added, filled and retired. It broke our
first design at seed 747, and the second at 3 seeds of 100,000. The third passed all 100,000.

- We refused a stale list only if the missing cell outranked the key's home. But after a retirement, the
  missing cell may hold the only claim.
- The home could retire between the first claim and the second. It is now asked again after the second.

We also allocated an id before looking the key up. The simulator's late retries then founded groups for
nothing, and a retry in a full cell got a 503. Looking first costs a new key one more commit; its effect on
a burst of creates has not been measured. Those needless groups exposed a real bug: a founding cut short by
restarts waited for ever for a dead third host. It is now abandoned after 10 s.

## Limits

For an hour after a cell is added, its keys need every older cell to answer. A cell that is retired takes
its own matches, and their keys, with it.
