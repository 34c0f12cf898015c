# An old forgery was forgotten

**State:** fixed. **Found by:** a review.

## How it showed

Once 256 later snapshots had won, the remarks lacked the forged one, and `adjudicate` called its loader dishonest.

## Cause

The room forgot its oldest win, whatever that was.

## Fix

A win that some seat has not vouched for moves to a second list, of 256. When that is full, the win goes whose absent seats each have most others listed. So forgers cannot push theirs out by missing votes.
To rule nothing about the turns after a forgotten win would let a lone cheat go free in a long match.
A fork is told which backers of its snapshot may have loaded an earlier one, and does not list those as having vouched.

That still lost a forgery whose victim had missed over 256 later votes. So a win that leaves the second list now goes into two hash chains, of hashes and of digests, with its turn.
A referee that gets the same chains knows that all were true, and rules as usual.

| If the chains differ | Verdict |
|---|---|
| Excuse every seat that may have loaded one | Built first. It names no forger, and excuses a cheat among those seats. It also listed each turn, and past 16,384 excused them though nothing was forged. |
| A chain for each run of snapshots with the same vouchers | It would name the forgers, but a large match whose players come and go has a run for each snapshot, and soon fills any list. |
| **Give an error, and the seats that vouched for all** | Chosen. One seat cannot bring it about, and it is never a wrong ruling. |

Turns are kept as runs with one step, so regular snapshots take a few bytes however many there are. A cheat can make them irregular. At 16,384 runs the match takes no more snapshots, so that none goes unrecorded.

## Test

`a_forgerys_victim_is_not_blamed_however_many_other_snapshots_it_has_missed`, `a_lone_cheat_gains_nothing_by_missing_more_snapshots_than_are_listed`, `a_match_has_no_more_snapshots_than_a_referee_can_check`,
`a_referee_is_shown_a_forged_snapshot_however_many_have_followed_it` and `forgers_cannot_crowd_their_forgery_out_by_missing_later_votes`.

## Cost

Format 3, and up to 20 KB in a match of over 256 snapshots. The chains need format 4.
