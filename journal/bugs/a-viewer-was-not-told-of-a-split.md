# A viewer was not told of a split

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

A match that was restored from backups ended with fewer turns than its viewers had. They polled for ever, with no notice.

## Cause

A viewer drew a conclusion from a head only if that said cut off.

## Fix

A viewer that has as many turns as an ended head names, and not the last turn, fails with a broken chain.

## Test

`a_viewer_that_has_turns_which_its_ended_match_has_lost_is_told_of_the_split` in `crates/sdk/rust/tests/session/viewer.rs`, and its twin in `web/test/viewer.test.ts`.

## Cost

None.
