# Uploads whose callers hung up took 4 GiB, and stopped the feed for every key

**State:** fixed. **Found by:** an independent review (G2).

## How it showed

Four callers posted a replay of 80 KB again and again, and hung up after 50 ms. All 32 blocking threads were busy, and the feed and downloads got no answer in 20 s.

## Cause

The upload's slot ended with the request, while the check of the file went on.

## Fix

The check holds the slot.

## Test

`uploads_whose_callers_hang_up_are_checked_within_their_keys_share`.

## Cost

None.
