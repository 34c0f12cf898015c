# The bucket's probe took any error for a refusal

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

A service ignored `If-None-Match` on uploads in parts, and answered 503 as the hosts started. Matches were stored in it, and `health` passed.

## Cause

The probe asked only that the second write fail.

## Fix

It must fail for its precondition. After any other error, `health` gives the cause and the probe is repeated.

## Test

`an_error_does_not_pass_for_a_buckets_refusal_to_replace_an_object`.

## Cost

A service that takes no upload in parts now stores nothing. It used to take all but the large replays.
