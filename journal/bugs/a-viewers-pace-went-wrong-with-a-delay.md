# A viewer's pace went wrong in a match with a delay

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

After its snapshot was withdrawn, a viewer stayed 42 s behind. In a match that ended in a pause, it played the last 202 turns at once.

## Cause

The time of the next turn outlived the world that it was for. And a pace that had lapsed was begun again only for a live match.

## Fix

A new world has a new pace. A viewer that was paced before the end is paced after it.

## Test

`a_viewer_catches_up_after_its_snapshot_is_withdrawn` and `the_delayed_turns_of_a_match_that_ends_in_a_pause_are_not_rushed` in `crates/sdk/rust/tests/session/viewer.rs`, and their twins in `web/test/viewer.test.ts`.

## Cost

None.
