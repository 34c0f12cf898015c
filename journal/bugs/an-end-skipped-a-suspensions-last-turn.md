# An `end` skipped a suspension's last turn

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

`end` followed `suspend` within a tick. The status said `suspended`, but the fork lacked an input or an assignment that had been answered.

## Cause

One field meant both that no snapshot was awaited and that the last turn was written. So what waited went into the turn with `Ending`, which no fork has.

## Fix

The last turn is always written, and `end` cuts short only the wait for snapshots. A `suspend` that comes just after an `end` no longer overrides it.

## Test

`an_end_that_follows_a_suspension_at_once_leaves_the_fork_every_answered_input`, `a_suspension_does_not_override_an_end_that_came_first`.

## Cost

None.
