# A folder that came back after its accepted loss was not missed if it went again at once

**State:** fixed, but for a host that is still cut off. **Found by:** an independent tester of the archive.

## How it showed

Both holders of some matches were accepted as lost. One returned whole, served replays, and lost its disk within about 2.5 s. It then passed for a new host, and those replays got a 404.

## Cause

An accepted loss makes the roster forget the host's folders. The others heard of the one that came back only in their next round of asking, up to 5 s later, but read from it at once.

## Fix

For the archive, the loss stands until the folder has been recorded again. No host reads from such a folder before it has saved that, and the host that has it neither serves nor sends
from it while a host that answers its probe says that it has not heard. Either case begins a round of asking at once.

If the host is wiped in the moment before that, what only it had gets a 404, as the operator's order allowed. No host that knew of the order has served it since.

A host that was only frozen or cut off did not know of the order until its next probe, and served until then. It now asks the others for their rosters before it reads a replay or a status,
unless it began to ask within the last 400 ms. No loss is accepted so soon, since `accept-loss` is refused until a host has been silent for 450 ms.

## What cannot be fixed

Let hosts 1 and 2 have a match, and hear nothing from host 3. Either host 3 is dead, and they must serve the match, since a cell goes on without one machine. Or it is only cut off, and
an operator has told it that they are lost. They see the same in both cases. A lease from a majority does not help, because they are the majority, and `accept-loss` exists to overrule one.
So a host serves what it has when no host that answers knows better. The same goes for a suspect that takes over 100 ms to answer, while another host is no suspect.

A second tester found that a download of a replay read the host's own folder directly. It now waits as every other read does.

## Test

`a_last_copy_is_served_again_only_once_its_folder_would_be_missed`. `a_running_host_serves_nothing_until_it_has_heard_of_its_accepted_loss`.
`a_lost_host_that_is_still_cut_off_serves_nothing` is expected to fail.
`a_host_that_has_just_started_waits_to_be_heard_before_it_serves_a_replay` holds both the download and the wait after a start.

## Cost

The answer to a probe has one more byte. After a start, a host serves from its own folder only once another host has answered its probe, or none has for 3 s, and fetches from the others until then.
A replay that is asked for just after a restart, beside a frozen host, can take 8 s.
With folders, a read of an archived match waits for one new call to each other host, at most once in 400 ms. Beside a frozen host that takes up to 2 s, and 100 ms once it is a suspect.
