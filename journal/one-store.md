# A cell has one store, and only the store can say that something is absent

## The problem

The archive could be a folder on each host. That was a replicated object store of our own, in which "not found" was inferred from which hosts
answered, and from what each remembered of the others' folders. Every fix added a rule: rosters, stamps, covers, restores, comparers, checkers.
Ten known issues remained, and folders are named in 53 of the bug reports. A bucket had a smaller form of the same fault: the feed's end was inferred
from the heads that hosts had told each other.

## What was built

Folders are deleted. A 404 needs a read of the store, and an empty page of the feed a listing that began after the request. What remains is to know that the
store which answered is the cell's, with everything in it. Three objects show that, and a host looks for them *after* the answer that it is about to rely on.

| Object | What lacks it |
|---|---|
| The mark | Another store, and an emptied one |
| The anchor: the last batch of the feed that the host has heard of | Any backup that lacks a result |
| The host's check-in, whose serial rises within 5 s of any write | A backup that lacks only a snapshot, a fork's note or an attachment |

A write that completes a request is followed by the same check. Without that, a host that had written nothing since the backup would store a batch in the restored
store, and that batch would become everybody's anchor.

A check-in is an empty object whose name has the host, the serial, a number for its disk, its stream of the feed and its retention. One listing then answers
four questions: whether the store has gone back, which streams can still grow, how long replays are kept, and whether this host has been removed.

## Options

| Question | Option | Outcome |
|---|---|---|
| Restores | Only a serial for each host | Blind for 5 s after a result, and only the writer can tell. Kept for objects other than results |
| | Only the anchor | Exact for results, at every host, but blind to snapshots. Kept for results |
| | A check-in that is overwritten in place | A request that timed out can land late and lower the serial, which looks like a restore. Names that are never reused cannot |
| | Replace the mark when the anchor is lost too | Simpler, but one false 404 from a flaky store would then need an operator. A lost anchor is forgiven when it is back |
| The feed's end | List every stream | Each run of each host leaves one, so thousands for each empty page. It is still done in format 3, whose hosts do not check in |
| | Skip the streams that no answering host writes | That is the old inference. A zone that is cut off can add a host that nobody knows |
| | Skip those that no check-in names | Chosen: 2 listings, and 2 for each live stream. A page with events still comes from the heads, with no listing |
| The index | Forget only what a comparison finds gone | A cell with a retention would list all its replays daily, with incomplete searches meanwhile: about 25 minutes for 14 million objects (calculated) |
| | Forget by the horizon that is raised before a sweep | A sweep stops if the retention is lengthened, and what it spared would be unsearchable |
| | Forget by a second horizon, raised after a sweep | Chosen. The first says whether a late cut-off may have had a result |
| A late cut-off | Store none from before the horizon | It would lose the turns of a group that is sealed after a short retention. It is stored, with `may_have_had_result` |
| A host that missed a move | Trust the mark | The old store still has the old mark. So a denial still needs most of the cell to answer |
| Lifecycle rules | Keep renewing and restoring the mark | It made an emptied bucket hard to tell from an expired mark. The support is withdrawn, and `health` fails on such a rule |

## What failed

- **The anchor alone did not survive a stop of every host.** Only the writer saves a head before the match is released, and the others save it within a second.
  `a_store_that_was_restored_while_every_host_was_down_denies_nothing` stopped them sooner, and a host that had only heard gave a 404. Hosts now tell each other their anchors,
  and look for all of them before they use a store.
- **The hosts' probes looked like a part of folders.** They also carry the clocks for expiry, and the evidence of restarts that the removal of a dead host needs. They stay, in a quarter of the lines.
- **Tests that move the clocks had relied on folders,** in which a host dated each file. A store dates objects by the kernel's clock, so the shim now dates a file as it is renamed.

## What stays for format 3

Its hosts need `archive-locate`, `archive-news`, `archive-probe`, `archive-testify`, `feed-head` and `feed-heads`, with their unused fields. They also rely on a writer to tell
one of them of each batch before the match is released. A new host never says that it has looked at the feed, so an old reader lists once two hosts are new.

## What is left

- A store that is restored together with every host's disk shows nothing.
- A restore that loses only the last 5 s of snapshots is [noticed by their writer alone](bugs/a-store-lost-its-last-seconds.md), so not if that has stopped. Nor is one that loses only the last second's results, while their writer is down and every other host has restarted.
- An archive is no longer read back after a move. `archive import` verifies what it copies, and a copy between stores should use a tool that does.
