# A reissue that was sent again was refused by its own first copy

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

A reissue named its `pass_generation` and was saved, but the answer was lost. The retry got a 409, so the old pass was revoked and nobody had a new one.

## Cause

The token that tells a copy of a reissue from another official's was drawn anew for each HTTP request.

## Fix

If the request has an `Idempotency-Key`, the token follows from that and the player. Without a key a retry cannot be told from a second official's equal order, and two
officials must not both be told that the seat is theirs to give. The documents now say so, and how to get the pass.

## Test

`a_reissue_that_is_sent_again_with_its_key_gets_its_pass`.

## Cost

None.
