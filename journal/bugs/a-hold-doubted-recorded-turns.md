# A hold doubted recorded turns

**State:** fixed. **Found by:** an independent test of the core on real hosts.

## How it showed

The power failed just after `from-replay` had answered. Players were welcomed with `head` 0, so the match started before they had loaded, and a backfilled player took its forerunner's `Left` for its own.

## Cause

The last part of the recording was not known to be committed, and a held room serves only what is.

## Fix

Recorded turns are the same in any history, so the leader counts those of its whole log as known.

## Test

`recorded_turns_are_never_in_doubt`.

## Cost

None.
