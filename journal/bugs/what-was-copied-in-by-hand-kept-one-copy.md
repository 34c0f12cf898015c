# What an operator copied into a running host's folder kept one copy while `health` passed

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

As the runbook says, an old archive was copied into one host's folder, and `accept-archive` or `accept-loss` was run. `health` passed with 60 replays on that disk alone, and they got a 404 once it was wiped.

## Cause

Folders were compared only when the hosts or their epochs changed, and neither order need change those. A check from before the copy then counted for the time after the order.

## Fix

A check counts only for the stage at which it began, so each move or accepted loss is followed by a new one. A missing batch of the feed that turns up has every host compare its folder too.

## Test

`what_is_copied_in_by_hand_before_a_loss_is_accepted_is_copied_on_before_health_passes`,
`a_batch_that_is_copied_back_into_one_folder_is_copied_on_before_health_passes`.

## Cost

One more comparison of folders after such an order.
