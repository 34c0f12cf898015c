# A rescue is repeated until its copy has stood still

## The problem

The first design of [the rescue](lost-cell.md) took a lost cell to have stopped. It read a group's copy once, announced it, and from then on deleted whatever it found there.
Independent tests on real processes lost a match of 45 s in that way, and showed that a force-close in a living cell deleted its copy without reading it at all.
Nothing can show that a cell has stopped: it may be cut off from the store too, or have only paused matches.

## The options

All but the chosen ones were reasoned about, and not built.

| Question | Option | Outcome |
|---|---|---|
| When are pieces deleted? | At once, after each rescue | A leader that runs believes them stored, and never sends them again. The turns of a fork that is loading are in no list yet, and would be lost |
| | Never | They have players' ids, and must not outlast the retention |
| | **Once none of the cell's copies has grown for 100 s** | That is three times a playing group's longest gap. It is still a guess, hence the next row |
| What if the cell returns after that? | Abort at the gap | Its later turns would be in the store and of no use |
| | **Begin with the archived prefix, and go on along the hash chain** | A wrong guess then costs nothing, but for a fork that was loading |
| When do later turns get an event? | At each new piece | Every match would get a `cut_off` and a whole new replay twice a minute |
| | **After 35 s with no new piece** | One more event. A match that has no event yet gets its first at once |
| How does each event come once? | Name a batch after the newest list | Two hosts with different lists would both announce all of it |
| | More batches in the group's stream | Readers take that stream for finished. To list thousands of them at each look costs too much |
| | **A stream for each batch, numbered within its group** | A host reads those before it writes the next, and the store takes a name once. Readers need no change, and number 0 has the name that 0.4 gives it. It also lets a large group be split |
| Who rescues a force-closed group? | A job of the core's copier | One damaged piece would keep that copier backing off, and so hold up the live groups' copies |
| | **The same watcher as for a lost cell** | The core only says which groups have stopped, and when their disks are done |

## A wrong guess

We first meant to have a search wait for the object `rescued`. That says nothing of a copy which turns up later, nor of a force-closed group, so a search lists the copies instead.

## What is left

- A segment that is later than the newest list is not used, since it may be of a history that backups have undone. That is at most 32 s of turns.
- The groups that `accept-damage --untraced` gives up have no names, so their copies are neither rescued nor deleted. `accept-damage G` before it does rescue one.
- A result whose cell stores nothing after its status, and whose copy had been deleted, has no event.
