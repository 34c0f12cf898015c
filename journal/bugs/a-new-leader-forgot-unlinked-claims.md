# A new leader forgot that seats had claimed turns without a link

**State:** fixed. **Found by:** an independent test of holds.

## How it showed

Backups were restored beside a deposed leader's turns, and seats that send no `Link` returned. If the leader died before it cut the match off, its successor played on with other turns.

## Cause

Those claims were only in the leader's memory.

## Fix

They are logged with the others.

## Test

`a_new_leader_knows_that_seats_have_claimed_a_turn_in_doubt_without_a_link`, in which a turn changed without the fix.

## Cost

Two numbers in format 3.
