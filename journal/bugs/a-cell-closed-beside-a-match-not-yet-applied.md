# `close-cell` succeeded beside a live match, just after a restart

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

A match waited for its players when its cell's three hosts crashed and restarted. `close-cell` was being repeated, and succeeded. After `retire-cell` the match got a 404, and had no result.

## Cause

Each host counted the matches that its replicas had applied. Between recovery and the next election a replica does not know that its last entries are committed, and this match's `Create` was one of them.

## Fix

A replica that has applied no match, and has entries left to apply, counts the matches in its whole log, as one in recovery does.

## Test

`a_match_is_counted_from_a_restart_until_its_group_has_a_leader_again`.

## Cost

None.
