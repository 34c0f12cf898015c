# Nodes stopped following a restored etcd

**State:** fixed. **Found by:** an independent test of outside services.

## How it showed

After an etcd with passwords was restored, running nodes never wrote their cell back.

## Cause

A token names the index at which it was issued, and etcd waits for that index before it judges one. Nodes logged in again only after a refusal.

## Fix

Any failed call drops the token.

## Test

`a_token_that_got_no_answer_is_not_sent_again`.

## Cost

A login after each failure.
