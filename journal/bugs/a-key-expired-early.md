# An idempotency key could expire before its hour was over

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

It was not seen in a run. A retry in the last minute of a key's hour could make a second match.

## Cause

A key was dated by the group's age, which lags by up to one compaction. The allowance for that was the length of the last step before its expiry, which may be shorter than the step in which it came.

## Fix

A key is dated at the first step after it came.

## Test

`a_key_has_its_hour_though_the_steps_of_its_groups_age_grow_shorter`.

## Cost

The layout of the key group's state changed.
