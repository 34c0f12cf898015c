# `remove` of a long-lost host accepted the loss of the only folder of a move

**State:** fixed. **Found by:** an independent tester of the archive.

## How it showed

Host 5 was dead, and its loss accepted. The archive then moved into host 1's folder, and host 1 was wiped before the others had their copies. `health` asked for
`accept-archive`. The operator ran only `remove 5`. `health` then passed, every replay got a 404, and the feed said that it had caught up. A repeated `accept-loss 5` did much the same.

## Cause

Both commands write off the lost host's folder, in case the first order was cut short, and with it the one other host that is wiped. Only the roster's list of losses kept
an old order from counting again, and a move empties that list.

## Fix

Only an `accept-loss` that has just succeeded covers another host. Even that does not cover one whose folder has not been copied since the last move.

## Test

`orders_about_a_host_that_was_lost_before_a_move_do_not_cover_the_one_folder_of_that_move`.

## Cost

A wiped host needs `accept-archive` if the other host's `accept-loss` was cut short, or if it was wiped soon after a move.
