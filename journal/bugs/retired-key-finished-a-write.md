# A retired key still overwrote the archive, through a write that it had begun

**State:** fixed. **Found by:** an independent test of the guards.

## How it showed

A holder of the store's key sent the head of a `PUT`. The key was rotated, and new requests with it got a 403. The body, sent 15 s later,
replaced a replay.

## Cause

The store looked a key up only when a request's head arrived, and waited for a body for as long as a byte came every 120 s.

## Fix

Each call that has a body looks its key up again once that has come. A connection whose last key has been retired is also closed
within 20 s, as at the API, which ends a download too.

## Test

`a_write_that_was_begun_with_a_key_fails_once_that_is_retired`, `a_connection_lasts_only_as_long_as_its_key`.
