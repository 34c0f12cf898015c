# A bucket that had never worked passed `health`

**State:** fixed. **Found by:** an independent review.

## How it showed

With a wrong secret nothing was archived, `health` passed, and no log gave the cause. On a service that ignores `If-None-Match`, a slow write replaced a new cell's mark.

## Cause

A bucket that no host reached was taken for an outage, and the errors were dropped. The condition was relied on and never tried.

## Fix

An outage is excused only for a host that has used the bucket before. The last error goes into `health`, cut off after its message, since the rest of an answer may quote a session token.
Before its first write, each process writes one name twice, and once more in parts. Only writes wait for that, so a bucket that fails can still be read and moved.
The upload in parts counts against a bucket only if it succeeds, so a passing error there lets a bad bucket through until the next start.

## Test

`a_bucket_that_has_never_worked_fails_health_with_its_cause`, `nothing_is_stored_in_a_bucket_that_ignores_the_condition_on_a_write`.
