# Two caches that refused a viewer kept it from a third

**State:** fixed. **Found by:** a reading of the SDKs.

## How it showed

A viewer failed with a bad ticket though its third cache would have served it.

## Cause

Four refusals in a row were final, and each cache gets two tries.

## Fix

A refusal is final once every cache has had its two tries.

## Test

`a_refusal_is_final_only_once_every_cache_has_given_it` in `crates/sdk/rust/tests/session/viewer.rs`, and its twin in `web/test/viewer.test.ts`.

## Cost

Each cache after the second delays word of an expired pass by about 6 s.
