# A reissue made an assignment's retry fail

**State:** fixed. **Found by:** an independent check of the promises.

## How it showed

An assignment was retried after a plain reissue to the same player, and got a 409.

## Cause

The assignment's key shared its place with the last reissue's token.

## Fix

The key is kept until the player is replaced.

## Test

`an_assignment_stands_through_a_reissue_until_its_player_is_replaced`.

## Cost

It holds for an assignment of format 3.
