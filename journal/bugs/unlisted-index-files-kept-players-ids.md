# Players' ids stayed in index files that no manifest listed

**State:** fixed. **Found by:** a test of lifecycle rules, which failed in 5 runs of 15 on a busy machine.

## How it showed

After all hosts had restarted and a rule had deleted some matches, their players' ids were still under `index/`.

## Cause

By reading: two hosts can keep a bucket's index at once while they disagree on who is up. Each writes files, and one manifest prevails. Expired entries were dropped only from the files that it listed.

## Fix

A comparison that drops entries also deletes every unlisted file. Others do not, so two hosts cannot go on deleting each other's.

## Test

`an_old_file_of_a_buckets_index_hides_no_match_and_keeps_no_player_of_one_that_is_gone` now plants such a file.

## Cost

One more listing in such a comparison.
