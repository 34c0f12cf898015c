# Viewers froze at each return to a cache that hung

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

While the first cache hung, every viewer stood still for 8 to 10 s every two minutes.

## Cause

A viewer went back to the first cache outright, also at each `renew`, and left it again only after two timeouts.

## Fix

It asks that cache for one head, waits 1.5 s, and returns only if the head is as new as its own.

## Test

`a_first_cache_that_hangs_costs_one_freeze_and_is_used_again_once_it_works` in `crates/sdk/rust/tests/session/viewer.rs`, and its twin in `web/test/viewer.test.ts`.

## Cost

A viewer does not return to a cache that takes over 1.5 s to answer.
