# `decommission` removed a stopped host with the only copy of a desync's evidence

**State:** fixed in format 3. It was `stopped-host-takes-evidence`. **Found by:** an independent test of an earlier fix, and a review of it.

## How it showed

In an outage of the archive, the host with a postmortem's states was stopped and decommissioned. The states got a 404 for good.
A restarted host was also removed while it ran, if it had not listed its `unarchived` folder, or could not.

## Cause

Only the holder knew of its evidence, and it took a folder that it had not listed for an empty one.

## Fix

Each host says in the cell's register whether it has such files. One that does not answer is kept while that says so, unless its loss is accepted.
A running host is kept, and `close-cell` waits, until it has listed the folder.

That replaces the rule that no silent host is removed while any other has evidence.

## Test

`a_stopped_host_is_kept_for_the_only_copy_of_evidence` and `a_restarted_host_is_kept_while_it_cannot_list_its_evidence`, which failed without the fix, and
`a_stopped_host_with_evidence_is_removed_once_its_loss_is_accepted`.

These tests plant the file and restart its host. They now wait until that is back, since in one run of ten it was removed before any host could know of the file.

## Cost

Format 3 gains a field in the register, and a call. Format 2 has no place for it, which is a case of `older-nodes-keep-their-bugs`.

The register does not name the files, of which there may be thousands. So a host that died with some needs `accept-loss` even if another copy has been archived since.
Beside a sound archive a host has them for about 2 s.
