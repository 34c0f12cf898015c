# Two reissues at once both gave a valid pass

**State:** fixed. **Found by:** an independent review (M12).

## How it showed

Two reissues of one seat overlapped. Both got a 200, and both passes were welcomed.

## Cause

Both orders named the same generation, and the API guessed whose had been carried out from the player's id.

## Fix

Each reissue has a random token, which the room saves. An order with the same generation and another token gets a 409.

## Test

`of_two_reissues_at_once_only_one_succeeds_however_often_each_is_sent`.

## Cost

The room's checkpoint and notes hold the token.
