# One seat withdrew a fork's first snapshot, and nothing was flagged

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

A player reported a false hash for the turn of the snapshot that the fork began with. A spectator had to start again, and the ruling called the liar honest.

## Cause

The backers' hashes were handed down to the vote, and not to the report log, so the detector saw one reporter.

## Fix

They go into the report log too. A flag may then show the hash of a backer that had only loaded a forgery, so the referee blames that hash only on the first-hand backers.

## Test

`a_false_hash_that_withdraws_a_forks_first_snapshot_is_flagged`, `no_fork_of_a_fork_blames_a_player_who_only_loaded_a_forgery`.

## Cost

Format 5.
