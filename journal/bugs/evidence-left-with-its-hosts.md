# A desync's evidence left with its hosts

**State:** fixed. **Found by:** a review of [an earlier fix](an-outage-lost-a-desyncs-evidence.md).

## How it showed

`close-cell` and `decommission` succeeded while a host's `unarchived` had files that the archive lacked. And beside a silent archive, evidence was only in its leader's memory for half a second.

## Cause

Neither command knew of that folder. The half second was meant to save writes.

## Fix

Both commands wait until the folder is empty. Evidence goes to two data directories at the same time as to the archive, and that stops once the archive has it.

A leader can still die in the time that one copy takes. Nobody has been told that the evidence is saved by then, and the next leader asks the seats again if the match is live.
A stopped host is removed whatever it had set aside, since another machine has that too.

## Test

`a_cell_is_not_closed_while_a_host_has_evidence_that_the_archive_lacks`, `a_host_is_not_removed_while_it_has_evidence_that_the_archive_lacks` and
`an_only_copy_goes_to_a_second_machine_without_waiting_for_a_silent_archive`. All failed without the fix.

## Cost

Beside a sound archive, a piece of evidence may be written to two disks and offered twice more. Format 3 has a new field in a node's report, without which `decommission` does not wait.
