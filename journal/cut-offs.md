# A cut-off is stored beside a result, and ranked when it is read

## The problem

After a loss, a match used to go on under its old id. It could then end twice, and the archive had to choose between two *versions* of it. That took a note
in each folder, a comparison of fingerprints before every read from a folder that had been away, and a place to set the loser aside. Four expected failures
showed that it still chose wrongly: the earlier ending could come back, and the feed kept both results.

A sealed group closes no more turns, so no match ends twice. But what is left of its live matches must be stored by replicas that have no leader, know different
numbers of turns, and may turn up months apart. One of them may even have the match's true end.

## Options

| Option | Why not |
|---|---|
| Add an `Ended` turn, and archive the match as usual | That turn's number may belong to one that players have had. And the true result would then be a second version. |
| Write `<match>.replay`, and replace it with a longer one | Objects would no longer be written once, and a bucket has no way to replace only a shorter one. |
| Have the replicas agree on one length | They are sealed because they have no majority. |
| One object with the status and the turns | It would need a file format of its own. A `.cut` file is a replay that every reader already opens. |
| **`<match>.<turns>.cut` and `.json`, ranked by the reader** | Chosen. Every such file is true whatever else exists, so nothing is ever replaced or set aside. |

They are in a subfolder, `cut-off`. A reader does not know the length, and must list. A group's own folder can have 100,000 files, which every request for an
unknown id would have listed, and `object_store` lists a bucket only by whole parts of a path.

Two replicas with the same turns may give different reasons, so their statuses differ under one name. A write therefore succeeds if it finds any sound file there. With the
usual rule, two hosts that each had their own status would refuse the other's for ever.

## What a reader sees

- A result outranks a cut-off, and a longer prefix a shorter one. A reader must not be given the worse after the better, so a cut-off is served only if the silent hosts
  are too few to hide anything, or are all lost. A leader's own cut-off is checked against the archive too, since that leader is on a backup.
- The phase is a new one, `cut_off`. `ended` would have a backend look for a result, and `playing` would have it wait for ever.
- A replica that finds something better in the archive repeats that one's event. It cannot know that the first writer lived to announce it.
- A replica that finds a whole replay with no status stores its prefix, and leaves the status alone. The usual path makes one up from the replay, with no outcomes. The
  replicas of a sealed group all write at once, so that would have raced with the true status.
- The events are in a member of their own in each batch, so that an heir on an older build still reads the results.

## Quorum

With folders, a 404 needs every host, and the feed's end all machines but one. With a bucket, one host's word was enough: it asked the others for news of a move, but
believed itself if nobody answered. It now needs most of the machines that are not lost. Counting hosts would have let one machine with two hosts take the feed's end away.

The first design also kept a minority from archiving and from founding groups. An independent review showed that this stops a cell of four hosts when a zone of two is lost.

## Wrong guesses

- We took a page with no events for the feed's end. For a reader that wants no cut-offs, sealed groups can fill all the batches that one listing has of a stream. The server
  now reads on until it has an event or the cursor stops moving.
- We meant to delete the call `archive-versions`. An older host makes it before it reads from any folder that has seen a loss or a move, so it is still answered, with a constant.
- The listing's filter by phase asked the room, which knows nothing of cut-offs.

## What was run

Host 3 missed the end of 30 of 300 matches, and sealed them all once hosts 1 and 2 were accepted as lost. Those two then returned, and two other hosts were killed meanwhile.
In 9,024 answers no status went backwards. Each match came to have a longer prefix or its result, and the best of its events, of 870 in all, agreed with its status.

## What is left

Each object expires by its own date. So a prefix that was stored after a result, while that was out of reach, is served once the result has expired.

[Two known issues](../docs/known-issues.md) remain, each with the two executions that look the same: a backup that nothing shows to be old beside a second lost copy, and hosts that
run on after their loss was accepted. In the first, a rebooted host could also wait for each witness's word before it denied anything, which would close a moment after each start.
That takes a rule each for a 404, the feed's end, the marking of an emptied folder and a crash. We added none, since both copies of the result are gone by then.
