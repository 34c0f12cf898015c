# A seat whose vouch was revoked after a withdrawal was never told of it

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

Bob stole Ann's pass, and vouched for a forged world with both seats. Ann loaded it. An official reissued Bob's seat and then hers. She got no `Withdrawn`, played on in the forged world, and forfeited as dishonest.

## Cause

A seat that still backs a withdrawn snapshot is not told, since the state is its own. The backers were those of the moment of the withdrawal, and the second order did not change them.

## Fix

A revocation takes its seat out of the backers of the withdrawals too, and the edges are told of those again. An edge keeps as backers only the seats that every notice names, since a follower's may be older.

## Test

`a_seat_that_is_revoked_after_a_withdrawal_no_longer_counts_as_its_backer`, `a_seat_is_told_once_it_is_no_backer_whatever_an_older_notice_says`.

## Cost

A player whose own pass is replaced starts again from such a snapshot, even if it was true.
