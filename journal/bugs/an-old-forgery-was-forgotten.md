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

## Test

`a_referee_is_shown_a_forged_snapshot_however_many_have_followed_it` and `forgers_cannot_crowd_their_forgery_out_by_missing_later_votes`.

## Cost

Format 3, and up to 20 KB in a match of over 256 snapshots.
