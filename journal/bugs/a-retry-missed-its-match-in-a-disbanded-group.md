# A retried create missed its match once the group was disbanded

**State:** fixed. **Found by:** the check of the promises.

## How it showed

With a short `disband_after_s`, a retry got a 503 for the rest of its key's hour. It said that the cell had too few working hosts, though all were well and the match was in the archive.

## Cause

The key leads to the match's id, and only that id's group was asked about it.

## Fix

If the group is disbanded, the archive is asked, and the retry gets its match. If the first try never made the match, the 503 now says so, and asks for a new key.
The check of the promises no longer excuses the old 503.

## Test

`a_retried_create_finds_its_match_in_the_archive_after_its_group_is_disbanded`.

## Cost

Calls between nodes have one more refusal.
