# Idempotency keys when cells come and go

## The problem

A key's home is the cell that ranks first for it by rendezvous hashing. An independent review went from one
cell to two, and 29 of 60 retries made a second match. The create flow was also asynchronous code in the
API, which the simulator imitated and did not run.

## The first design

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

### What we got wrong

A randomised test interleaves tries, stale lists, and cells that are added, filled and retired. It broke our
first design at seed 747, and the second at 3 seeds of 100,000. The third passed all 100,000.

- We refused a stale list only if the missing cell outranked the key's home. But after a retirement, the
  missing cell may hold the only claim.
- The home could retire between the first claim and the second. It is now asked again after the second.

We also allocated an id before looking the key up. The simulator's late retries then founded groups for
nothing, and a retry in a full cell got a 503. Looking first costs a new key one more commit; its effect on
a burst of creates has not been measured. Those needless groups exposed a real bug: a founding cut short by
restarts waited for ever for a dead third host. It is now abandoned after 10 s.

## The second design

An independent review retired one cell of 21. Every keyed create then asked every cell, in series, and with one more cell down
100 of 100 failed. A retirement had to undo all that the cells had learnt, because a retired home's key could be beside its match in any cell.
A new cluster's first creates did the same search, and took 2 to 8 s among 200 hosts.

| Option (only the last was built) | Why not |
|---|---|
| Require `cell` with a key | Every backend would have to balance the cells itself, and today's would break. |
| Ask all cells at once | It is quick, but one dead cell still fails everything. |
| Search only for the retired cell's keys, for an hour | A dead cell fails those too, and they are most keys when many cells are retired for the night. It also needs a timer for each retirement. |
| Have `close-cell` hand its keys over | A closed cell goes on being a home, and a lost one hands nothing over. |
| Paxos for each key, among its first three cells | It alone outlasts a dead home. But every create would cross cells twice, and the set of three would need its own rules for change. |
| **Tie the key in every cell from its home down to its match's** | Chosen. Whichever cells retire, the next home has the key, so a retirement needs no search at all. |

A match is nearly always in its key's home, so that costs nothing. The steps that confirmed a retirement and a claim are gone.

An added cell still has to ask, but only the key's former home. A cell has *cleared* another once that one has said that it holds no key which bypassed
the first, and will take none. An answer to a search lists the cells that the answerer has cleared, and so rules out those of them that are further down.
Each cell clears the others in the background as soon as it hears of them. So no create waits for that, and a cell that dies later is not needed.
A search that comes sooner asks 1, then 8, then 64 cells at once. Keys that name their cell no longer delay the clearing.

Keys that name a region have an order of that region's cells alone, so another continent's trouble and distance do not touch them. A cell that moves stays in
its former region's order, as if closed. Keys that name none are ordered among all cells, since a retry may come to any node. Their matches stay in
the region of the node that was asked, so among R equal regions they are tied in about R cells.

### Why a retry never makes a second match

A cell's tie for a key never changes. A match is made only under an id that is tied in the id's own cell, and a try that meets such a tie stops there.
Suppose that two cells which are not retired both have one: X, and Y further down the order.

The try that wrote Y's cannot have listed X. It would have passed X first, and either stopped or left another id there. Now take the try that allocated X's id.
It listed X, and its search found nothing. It ruled Y out in one of two ways.

1. It asked Y. If Y's tie was there, it would have found it. If not, Y had now heard of X, and would refuse any list without X.
2. It asked some C above Y, which had cleared Y. Then Y's writer listed C, and passed it, and the same holds at C. Or else the writer knew that C was retired.
   But C was running when X was already listed, and whoever knows of a retirement knows the cells that were listed before it.

That last step, and the fact that of two lists one contains the other, rest on etcd's order: a watch keeps it, gossip carries whole lists, and whoever writes a record [reads them all](bugs/two-cells-each-had-a-region-to-itself.md).
They can fail only in the seconds in which an emptied etcd is being written back.

`no_key_has_two_matches_however_tries_and_changes_interleave` simulates this with the real `Creation` and `Keys`, call by call, while cells are added, closed, moved, filled, killed, upgraded and
retired. It passed 100,000 seeds. The large simulator has one cell, and checks the same code through failovers and power cuts.

### What is impossible

While a key's home is silent, nobody else can tell a first try from a retry. If it is a retry, the match may be running in that very cell, which is only cut off.
So no other cell may make one. Only the caller knows whether it has tried before. The server refuses at once when it knows that the cell is down, and says in
`unreachable_cell` that this request made nothing. A caller all of whose tries were answered so can go on under a new key.

For the same reason a dead cell also holds up the keys that would pass it, on their way from a closed, full or foreign home. For an hour it holds up those that
have moved from it to a new cell. And a cell that dies within a moment of being listed has not been cleared, and holds up the keys that it comes second for.

A cell that is retired takes its own matches' keys with it, unless they had passed another cell.

### Measured

One run each, on a busy machine.

| Scene | Before, by the review | Now |
|---|---|---|
| 20 cells: p50 of a keyed create, before and after a retirement | 8 and 38 ms | 21 and 21 ms |
| Another of them is down | 0 of 100 made | 92; the rest needed that cell |
| 20 of 30 cells are closed | 585 of 600 made | 600 |
| A rolling upgrade from `d10dfc9b`, during which a cell is added | | 5,031 answers for 1,536 keys, and no second match |
| `GET /v1/cells` among 200 cells, most with one host running | | 0.2 s, and 0.5 s just after 20 have died |
