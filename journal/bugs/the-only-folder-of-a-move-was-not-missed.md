# After a move into one folder, nobody missed that folder

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

An archive was moved into one host's folder, by the runbook. That host lost its disk before the others had their copies, and was started empty. `health` passed and
every replay got a 404, so the runbook let the operator delete the old archive. While that host was only down, the feed said that it had caught up.

## Cause

The feed and the rule for wiped hosts both took it that every object has two copies. That is not so after a move, nor after an accepted loss.

## Fix

The roster [knows which hosts may have the last copies](an-unmounted-folder-outwaits-a-loss.md). If one of those is wiped, it denies nothing until `accept-archive`.
The order itself records every folder, since a host may be wiped before it hears of the move. `accept-loss` still covers one other host that is running on a wiped disk when the order is given.

## Test

`the_one_folder_that_an_archive_was_moved_into_is_missed_until_it_has_been_copied`, `the_loss_of_the_one_holder_that_was_left_takes_an_order_of_its_own`,
`the_one_folder_of_a_move_is_missed_though_its_host_never_heard_of_the_order`.

## Cost

One more order for a host that is wiped in that time, even if it had nothing. `accept-loss` takes one more round of calls.
