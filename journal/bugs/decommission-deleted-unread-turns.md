# `decommission` deleted a sealed match's last turns

**State:** fixed. **Found by:** a review of [an earlier fix](a-seal-deleted-turns-that-it-could-not-read.md).

## How it showed

A sealed match had been archived with no replay, since its last segment could not be read. Its files were then deleted with no order that said so: when their host was given up,
after a week, or, on a host that had lost its log, once the host with the log had been down for ten minutes. `close-cell` did not wait for them either.

## Cause

A sealed replica counted as done once the archive had a status. Files with no log counted for nothing.

## Fix

Such a replica stays until its matches are whole, and says so in its status. A host that has only files keeps them while another says that, or has not been heard since this one started.
`decommission`, `remove` and `close-cell` wait for both, and name the way out: `accept-damage G` deletes the files on hosts that are given up.
It does nothing on any other, so it is still safe to repeat the order that sealed the group. A late copy of that order names a term, and is refused.

## Test

`a_host_with_the_last_files_of_a_sealed_match_is_removed_only_once_they_can_be_read`, `files_that_stay_unreadable_go_only_by_an_order_that_comes_after_their_host_was_given_up`,
`a_seal_keeps_unreadable_files_however_long_their_repair_takes` and `unreadable_files_are_not_swept_up_while_the_host_with_their_log_is_down`. All failed without the fix.

## Cost

Turns that are gone for good take one more order before their host can leave, and their group's files keep their space until then.
Format 3 has a new field in a host's status and one in its overview. In format 2, a host with no log cannot tell that its files are wanted.
