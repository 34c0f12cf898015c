# A match was released though the store had just lost its replay

**State:** fixed. **Found by:** a review of the archive.

## How it showed

The store went back to an earlier state after a match's replay had been written, and before its batch of the feed was. The match left its replicas, its replay got a 404, and `health` passed.

## Cause

One check after the batch stood for all three objects. It looks for the mark, the previous batch and the host's check-in, and an earlier state of the store can have all of those.

## Fix

Once the batch is stored, the host looks for the replay and the status. If either is missing, the match stays on its replicas and is archived again. That costs two `HEAD` requests for each match.

## Test

`a_match_is_not_released_if_the_store_goes_back_between_its_replay_and_its_batch`.
