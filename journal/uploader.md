# One uploader for each host

## The problem

"Matches need neither etcd nor the archive" held for turns, and failed in eight other ways. Each was shown on real processes of fd37aaa1.

| Fault of the store | What happened |
|---|---|
| It hangs while matches are saved | Each host grew by every byte that players uploaded, until all ran out of memory |
| It swallows requests for 3 s | Sixteen stuck snapshots held all 16 slots, and results waited 994 s while `health` passed |
| It refuses connections | 120 saves made players upload 2,445 snapshots in a minute, since each retry found its bytes evicted |
| It returns after the disks have filled | A match of 140 MiB never left, since its replay needed two temporary files |
| It checks signatures' dates | A host whose clock was an hour off kept its matches' results from the others |
| It takes one write of a key in a second | The probe never passed |
| A slow part fails | The upload began again, without end |
| A host dies during an upload | Its parts stayed for ever |

The first three have one cause. Each room retried by itself, and nothing counted what all of them held.

## The design

`core/host/src/uploader` decides which writes begin. `core/archive/src/requests.rs` decides when a request is stuck. The simulator runs the first, and both have tests in simulated time.

| Kind of write | Its limit | While the store is down |
|---|---|---|
| Results and cut-offs | 16 at once | They stay on the replicas' disks |
| Snapshots | 16 at once, none begun while results fill their slots. 192 MiB, and 64 MiB for those up to 512 KiB | One waits for each match, and a newer one replaces it. It is given up after ten minutes |
| Evidence | 4 at once, and 256 MiB | It is set aside on two disks |
| The index, and evidence that was set aside | One at a time each, in a loop of their own | They hold no more than before |

The first three share one back-off: after a second of failures, one *trial* begins every 0.5 to 2 s. The write that was tried longest ago goes next.

## Options

**When is a write stuck?**

| Option | Result |
|---|---|
| A fixed timeout | At the slowest supported uplink a part takes 140 s, so it is either useless or fatal |
| Watching the body's progress | Socket buffers and proxies take megabytes at once, so it shows nothing |
| Once any later request is answered | A small request overtakes every large upload, which then never ends |
| The same, after 3 s and three times its expected duration, and four times as long at each try | Chosen. On a link of 0.3 Mbit/s the first part is tried for 4, 16, 63 and 140 s. The rate is then known, and the next goes through at once |

At first reads were sent again too. That let a download wait 35 s, where its caller allows 30, and two tests said so. A read now fails after 20 s, as before.
After 3 s of swallowed requests, results then reached a reader of the feed in 19 s. The guess was that all waited for one shared check of the store's mark, so a caller now makes its own
after 3 s. That can happen, but the time stayed at 18 s: the reader's own request had been swallowed, and got a 503 after 20 s. In three runs where it was not, results came in 6.9 to 7.5 s.

A joiner also waited its full 10 s for a silent store, even at the start of a fork with 59 turns. It now plays from the seed once that would have been quicker.

**A host that alone cannot use the store.**

| Option | Result |
|---|---|
| Its followers archive for it | It needs a new message, and does nothing for saves |
| It hands its groups over whenever its writes fail | In a whole outage, the last host to notice would lead every group |
| The same, if the others report no failure | Built first. An idle host has tried nothing, so an outage moved groups, and an existing story failed |
| The same, if most others have just got further than it has | Chosen. While any host fails, all store their records every 2 s. Results came within 20 s in simulated time |

The signature is mended as well, since such a host must still serve the feed. `object_store` 0.14 cannot be given a clock, so `aws-sigv4` signs each request again.

**Abandoned uploads.** `ListMultipartUploads` needs a further permission, and `object_store` lacks it. A lifecycle rule needs an operator. So each upload has a note under `uploads/`.
A crash between an upload's creation and its note leaves an upload with no parts, which costs nothing.

**Replays.** The packed file states the body's length, so the turns are read twice. Up to 4 MiB are packed in memory. The first draft forgot the other direction: a match that is
offered again downloaded its stored replay to a temporary file, and sent it once more. That is now one streamed read.

**Races.** The probe sends 24 pairs of conditional writes. It caught s3s-fs 0.14.1 in 24 of 24 starts of a host.
The verdict stays for the run, or a later try would pass by chance. Archiving goes on, since to stop would lose more than a rare race could.

## What is left

- A reservation lasts while its seat uploads. Colluding players of three matches with states of 64 MiB can delay a host's other large saves by dripping, for one search at a time.
  At first a room that asked again kept its place at the head of the queue, so three matches that were saved every 2 s and never uploaded kept a fourth from being saved at all. It now goes to the back.
  Small saves, results and evidence do not wait for them.
- In a quiet cell, a result that the store always refuses makes each of its leaders stand aside in turn. With a match ending every 20 or 60 s on each host, a story counted 30 handovers in ten minutes, and none at 5 s. No turn was late, and every other result was archived.
- A read that the store swallows takes 20 s to fail.
- A seat is asked for evidence even while that budget is full.
- A download of a live match, and one from the store through the API, still use a temporary file. They stop at the disk's reserve.
