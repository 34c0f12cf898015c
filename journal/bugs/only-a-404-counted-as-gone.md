# After a hold or a seal, a match that was gone was not taken for gone

**State:** fixed before any release. **Found by:** an independent review of the changes to holds.

## How it showed

The read-only key got a 409 or a lasting 503 for a sound fork's replay, if its parent had expired or was lost. One dead host was enough for that 503.
By the code, a list of forks and a fork's retry could fail in the same way, spectators' places stayed reserved, an origin told viewers to retry, and the example referee stopped reading the feed.

## Cause

Each took only a 404 to mean that a match is gone. After a hold such a match can get a 503, and after a seal a 409. A 404 also needs every folder.

## Fix

`status_unless_gone` asks the leader and the archive apart. An origin passes the 409 on, and the referee takes it as final.

## Test

`a_read_only_key_gets_the_replay_of_a_fork_whose_parent_was_lost_in_a_seal`, `a_read_only_key_gets_the_replay_of_an_expired_matchs_fork_beside_a_dead_host` and `a_viewer_of_a_match_that_has_expired_or_was_lost_in_a_seal_is_not_told_to_retry`.

## Cost

If such a lookup fails, the leader and the archive are asked a second time.
