# A fork was listed twice

**State:** fixed. **Found by:** an independent test of forks.

## How it showed

A fork got a 503, and was retried over ten minutes later. Its parent then listed it twice, once with turns that it did not have.

## Cause

The first try was given up, and the retry made the same id from the parent's later turns. Each left a note.

## Fix

A fork with several notes is listed once, with the turns that its status gives.

## Test

`a_fork_that_has_a_note_from_an_earlier_try_is_listed_once_with_its_own_turns`.

## Cost

Such a list needs that fork's cell.
