# A faulty store in the control plane's simulation

**The problem.** Most of the losses that were found in 0.4 were in the archive's client and in the rescue. The [simulation](control-plane.md) that runs those had a store that was only up or down, and looked at the outcome only through the API.

## What was added

The store is now also slow, full, or out of one host's reach. It flips a bit of a read, makes a change up to a minute after it has failed, denies a write that it has made, and lets the writer crash just after a write.
Three sweeps use it: a plain cell, a cell that loses two machines, and a lost cell with its heir. Each ends by making half of all earlier changes again in a random order, and restarting the hosts.

Two checks run in every scene, the older ones included:

- **Each change of the store is judged as it is made.** No replay, status or batch is deleted or replaced. A check-in, a claim of an id or a version of a high-water mark is deleted only beside a later one. Whatever a live copy has had must still be in it, or else in the archive. The check counts the pieces' turns itself.
- **A force-close needs two destroyed machines among the voters of the group's last leader,** or an operator's order. This is checked every 200 ms.

## Wrong guesses

- **That a copy only gains turns.** It [does not](bugs/a-list-overtook-its-segments.md). Our first exception for that was too narrow, since a list's turns can end up in two segments. The check now excuses just the turns that were in a list, at the write of a list that names a missing segment.
- **That every turn in a copy is archived.** A match that had ended, and whose copy has a gap, gets its result and no replay, as the manual says. The turns before the gap are deleted with the copy.
- **That a repeated write adds nothing.** An old list can bring back turns that the bug above had dropped. Repeats must lose nothing and change no status, but what they bring back need not be kept.
- **That seeds repeated.** One of the first 24 did not. The feed's batches and the store's objects were dated in real seconds. Stopping the wall clock alone did not help, since a process advances its time by the monotonic one. The test program now stops both. Our first try hung, because the metrics' recorder spins until time has passed.
- **That seeds then repeated.** One that passed alone failed once beside other tests, and two played differently. Temporary folders are named from the seed, and a crashed host's tasks go on writing to a folder that has been deleted, which another test of that seed could make again. Each name is now unique. We did not catch such a write in the act, but 32 seeds then played alike alone and side by side.

## What it finds

Seeds 200 to 259 and 1,000 to 1,099 of each sweep found nothing more. Seeds 100 to 199 had shown the wrong guesses above.

Seven fixes were taken out in turn, by a small edit that brings back the old behaviour. The three sweeps found three of them. The written stories were not run for this.

| Bug | Seeds that found it |
|---|---|
| [A force-close deleted the live copy unread](bugs/a-force-close-deleted-the-live-copy-unread.md) | 1 of 8 |
| [A second look deleted live copies unread](bugs/a-second-look-deleted-live-copies-unread.md) | 5 of 8 |
| [A lost cell's last results missed the feed](bugs/a-lost-cells-last-results-missed-the-feed.md) | 2 of 8 |
| [A damaged piece cost every later turn](bugs/a-damaged-piece-cost-a-rescue-every-later-turn.md) | 0 of 40. Only reads are garbled, so a later pass can mend it |
| [A search was complete during a rescue](bugs/a-search-was-complete-during-a-rescue.md) | 0 of 39. Searches are checked only afterwards |
| [An aborted match had the replay of an ended one](bugs/an-aborted-match-had-the-replay-of-an-ended-one.md) | 0 of 39 |
| [A replaced replica force-closed a group](bugs/a-replaced-replica-force-closed-a-group.md) | 0 of 29 |

No planted bug has tripped the check of force-closes. It does fail when it is made to ask for three destroyed voters.

**Not simulated:** a store that is wrongly dated, emptied or restored, retention, and an operator who wipes, moves or retires at random.
