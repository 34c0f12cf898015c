# The cache served turns on an expired ticket

**State:** fixed. **Found by:** an independent review, on real processes.

## How it showed

Four callers asked nginx for one chunk at once, after the ticket had expired. One got the 401, and the others got the chunk.

## Cause

`proxy_cache_use_stale updating` was meant for heads, and covered every file. A refusal is never stored, so it never replaces the stale copy.

## Fix

The shipped configuration allows it only for heads and offers.

## Test

`nginx_gives_nothing_early_or_to_a_stranger_and_keeps_no_refusal`.
