# A host that returns after its accepted loss serves another version of a replay

**State:** fixed. **Found by:** an independent tester of the runbook, by reading.

## How it showed

Hosts 1 and 2 archived a match while host 3 was down, and were then both accepted as lost. The match went on from host 3's old log, and was archived again. Host 1 returned whole,
and served its own replay, and the others theirs. The same goes for the match's status.

## Cause

A host reads its own folder first. Folders are compared by the names of their objects, and an undamaged object is never replaced.

## Fix

The folder that was away gives way, since the cell has served the other version since. Neither a count of copies nor a date can decide that: both lost hosts may return, and a copy by hand loses its date.

Each folder holds a note of the *tenure* in which it last agreed with the others. A tenure ends when the host's loss is accepted, when it is removed, and at every `accept-archive` that is a move. The note is in the
folder, so a volume or a backup that turns up after such an order is caught too. While a folder's note is out of date:

- Any host that would serve one of its matches, or build on one, first compares that match with every other folder. It waits if two hosts that are not lost cannot say.
- Its host compares all of its matches before it copies them to others, and once more afterwards. That reads only the two ends of each file.
- A match that differs from a sound copy in a folder with a later note is moved to `superseded`, with both of its files. Nothing is deleted. Repair then brings the other version.

The note is renewed once every host that is not lost has been heard. What only the returned folder has is served and copied as before.

Three limits are left. The feed keeps the result that it had announced for the earlier version, so a reader who starts afresh gets both, and the match's status says which counts.
A returned folder can spread its version if the later one is down to a single copy, on a silent host. So it can if it comes back and is copied in the moment between a host's look into the archive and its write.

## Test

`a_host_that_returns_from_its_accepted_loss_serves_the_same_replay_as_the_others`, `a_folder_that_returns_gives_way_and_gets_the_later_version`,
`a_folder_that_returns_serves_nothing_while_a_later_version_may_be_out_of_sight`, `a_damaged_copy_is_no_later_version`.

The first used to wait for host 1 to serve the wrong replay. It now starts both lost hosts, and checks the replay and the status at all five.

## Cost

Nothing, in a cell that has had no such order. After one, each folder concerned opens every one of its matches twice, here and on the other hosts, before `health` passes, and a read from any folder takes one more call.
While two hosts are out, the matches of a folder that has yet to be compared get a 503. There is a new call between hosts, and a new file in the folder. Nothing expires in `superseded`.
