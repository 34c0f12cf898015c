# A host that missed a move of the archive took the old bucket for the cell's

**State:** fixed. A host that stays cut off now [needs a quorum](../cut-offs.md#quorum). **Found by:** an independent tester of the runbook.

## How it showed

A cell moved to another bucket. One host was then restored from a backup of its machine, with the old `--archive`. In its first half second it gave a 404 for a newer match, and an empty page of the feed.
When a firewall also kept it from calling the other hosts, it went on archiving in the old bucket while `health` passed. Six of 18 matches were then missing from the cell's archive.

## Cause

A host judged its bucket by its own record if nobody answered, and it learnt of a move only from answers to its own calls. With a bucket, nobody else is asked before a 404.

## Fix

- After a start, a host uses its bucket only once all other hosts that are not given up have answered, or one that has a record has and 3 s have passed.
- Every inquiry carries the caller's record. A host that is shown a later one stops using its bucket at once.
- Before a 404 or an empty page, a host asks the others for news, [as one with a folder does](a-folder-that-returned-was-not-missed.md). That covers a host that was frozen.

A host that keeps running while it is cut off from all that know of the move, or that hears only another host with the same old record, still believes its bucket. It cannot tell that from the others' death.

## Test

`a_host_on_a_backup_from_before_a_move_does_not_believe_the_old_bucket`. `a_host_that_was_frozen_during_a_move_does_not_believe_the_old_bucket` guards the
third rule, but passed before it too: a host that thaws usually hears of the move before it is asked.
`a_host_that_stays_cut_off_during_a_move_does_not_believe_the_old_bucket` is expected to fail.

## Cost

With a bucket, a host that restarts beside a dead one archives nothing for 3 s, and one that restarts alone gives 503s for the feed until it hears another. A 404 or an empty page waits for one call to each
other host, at most once in 400 ms. The inquiry has a new member.
