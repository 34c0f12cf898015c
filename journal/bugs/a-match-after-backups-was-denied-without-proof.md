# A match after backups was denied without proof

**State:** fixed while its group exists. **Found by:** a review of the known issues, on real hosts.

## How it showed

Backups, a reboot of every host, a create and a restore: the match got a 404. So did any match that backups had lost, after two hours.

## Cause

The group wanted proof that it had issued an id before it would doubt it. A 404 needs proof that it has forgotten nothing.

## Fix

A group that has had a hold denies an id only if its mark is of a time that the log has whole: since the last hold, or over an hour before one.
Any other id that the archive lacks gets a 409 that says so. A 503 would keep viewers and referees retrying for ever, since no fault ends this doubt. A client's ticket proves that the match was made, so it hears of a cut-off.

## Test

`a_match_that_was_created_after_the_backups_and_a_later_power_cut_is_not_denied`, `a_match_that_may_be_lost_gets_a_final_answer_but_only_from_the_whole_archive`.

## Cost

In such a group, made-up ids get that 409, and so do expired ones from just before a hold or from over 100 days ago. It needs format 3.
