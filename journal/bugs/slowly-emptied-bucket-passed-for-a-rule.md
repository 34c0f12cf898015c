# A bucket that was emptied slowly passed for one with a lifecycle rule

**State:** fixed. **Found by:** an independent review, on real processes.

## How it showed

Tools delete in the order of the keys, and `cells/` comes first. A host put the mark back while the feed was still there. The rest then went, and `health` did not say that the archive was gone.

## Cause

The batch that showed the bucket to be intact was looked at only once.

## Fix

The host that restores the mark watches that batch for a day. If it goes, the host writes another mark, so that every host waits for `accept-archive`. Deleting the mark would not do: another host would restore it on a newer batch.
The watch is only in memory, so a restart ends it.

## Test

`a_bucket_that_is_emptied_slowly_does_not_pass_for_one_with_a_lifecycle_rule`.
