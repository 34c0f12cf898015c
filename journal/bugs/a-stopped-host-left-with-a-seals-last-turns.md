# A stopped host was removed with a sealed match's last turns

**State:** fixed. **Found by:** an independent test of [an earlier fix](decommission-deleted-unread-turns.md).

## How it showed

A host had a sealed match's only files, or its only replica during an outage of the archive. It was decommissioned and stopped, and the other hosts restarted in turn.
The cell then removed it with no `accept-loss`, and refused its disk. A host with files and no log needed no restarts.

## Cause

Only the host's last status said that it was needed, and its peers keep that in memory.

## Fix

The register says what each host has of each sealed group, and which logs have been archived whole. A silent host stays if no such log covers its own, or if it has only files
and some host's log is not covered. It goes once it has run and archived them, or its loss is accepted. A host that never hears of the seal is entered with its last answer to a survey.

Format 2 has no place for that. There, a cell with a seal notes no parting from a host that it has not heard in this run, or that had a replica with no partner. A host with only files is not protected.

## Test

`a_stopped_host_with_a_seals_last_files_stays_though_the_others_have_restarted`, `a_stopped_host_with_a_seals_only_unarchived_log_stays_even_if_it_never_heard_of_the_seal`
and `a_stopped_host_with_a_seals_last_log_stays_in_format_2` failed without the fix. `a_dead_host_that_has_nothing_of_an_unfinished_seal_is_removed` and
`a_dead_host_is_removed_once_another_has_archived_all_that_its_sealed_replica_had` guard against needless refusals.

## Cost

Format 3 has a new field in the register, with a few entries for each group that was ever sealed, and one in a host's overview.
In format 2 after a seal, a dead host may need `accept-loss` if the others restarted before they had given it up.
