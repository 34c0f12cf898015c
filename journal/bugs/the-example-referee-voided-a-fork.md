# The example referee voided a fork that ended before its parent

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

With the read-only key it ruled the fork void, though the replay was served once the parent had ended.

## Cause

It took every 409 as final.

## Fix

It keeps such a match aside, and asks again after each page of the feed.

## Test

`the_referee_asks_again_for_a_replay_that_is_withheld`.

## Cost

A replay that is refused for good, though its event did not say `turns_lost`, is asked for until it expires.
