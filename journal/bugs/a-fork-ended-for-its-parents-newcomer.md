# A fork ended at once for its parent's newcomer

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

A newcomer left while loading, and the match was suspended. Its fork had `end_on_no_show`, and ended in its first turn though every player came.

## Cause

A recorded assignment has no time by which its player is due, which is what marks a newcomer.

## Fix

No seat that left the parent ends a fork, and nor does a newcomer who never played there.

## Test

`a_newcomer_who_never_played_in_the_parent_does_not_end_its_fork`.

## Cost

The second part needs format 3.
