# One match's recorded turns filled every disk, and the cell stalled

**State:** fixed. **Found by:** an independent test of the documented sizes.

## How it showed

Three hosts had 399 MiB free, and the default reserve of 256. A `from-replay` of 300 MiB left them 0, 0 and 4 MiB. All other matches
stalled until the disks were made larger.

## Cause

Only the closing of turns asked whether the disks had room. Recorded turns were proposed whatever the disks had, at 32 MB a second,
and for a while they are on disk twice: in the log and in segments. Giving the loading up needs a log that can be written.

## Fix

- Before it sends turns, and again every 16 MiB, the loading node asks the match's replicas whether they have twice the remaining
  bytes above their reserve. If one has not, the request gets a 503 that names the host and both numbers.
- The leader refuses each piece while a replica is within its reserve, by the rule that already kept new matches from such a group.
  That covers many small loadings, hosts that do not answer in time, and loadings that come through a node of 0.4.

Refusing pieces alone would have let every oversized loading take the hosts to their reserve, where they refuse all new matches.
A refused loading is not given up at once. It has stopped short of the reserve or just within it, half of what it took is freed when
the log is trimmed, and a retry with the same key goes on from where it was.

## Test

`a_loading_waits_while_any_disk_that_it_would_fill_is_within_its_reserve`,
`a_match_that_cannot_fit_takes_no_room_and_neither_do_several_take_the_reserve`.

## Cost

One new call between nodes, of format 5, for loadings of over 1 MiB. A refused match stays `loading` for ten minutes, like any whose
loading was interrupted.
