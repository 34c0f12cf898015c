# A silent bucket held up a replay that its replicas had

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

The bucket took connections and never answered. Every download of a match that had just ended took a little over the 30 s that a caller allows.

## Cause

The replicas were asked only once the bucket had failed.

## Fix

They are asked as well after 3 s, and the first file is taken.

## Test

`a_replay_comes_from_its_replicas_before_a_silent_bucket_is_given_up`.

## Cost

A leader may assemble a replay in vain, if the archive is slow but works.
