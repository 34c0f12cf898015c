# One seat withdrew a fork's first snapshot, and nothing was flagged

**State:** fixed for first-hand backers. **Found by:** an independent test of a ranked season.

## How it showed

A player reported a false hash for the turn of the snapshot that the fork began with. A spectator had to start again, and the ruling called the liar honest.

## Cause

The backers' hashes were handed down to the vote, and not to the report log, so the detector saw one reporter.

## Fix

When a first-hand backer reports another hash for that turn, the leader first records the hash of each first-hand backer that still stands. The lie is then flagged as it would have been in the parent.

Our first fix put every backer's hash in the report log as the fork was made. A second independent test found two harms:

- Nothing takes a report back. So forgers who were removed, and never came, outvoted the fork's honest players, who reloaded and got `disagreed`.
- A flag showed the hash of a backer that had only loaded the forgery, and 0.4's referee made that player forfeit.

We did not ignore a backer's second hash instead, since a loader that plays from the seed must still be able to withdraw a forgery.

## What stays open

Nothing is flagged if the liar is not a first-hand backer, or is the only one, until another seat reports that turn.

## Test

`a_false_hash_that_withdraws_a_forks_first_snapshot_is_flagged`, `a_fork_compares_no_hash_of_a_removed_forger_or_of_a_forgerys_loader`.
`a_second_hand_backer_that_withdraws_a_forks_first_snapshot_is_flagged` is expected to fail.

## Cost

One more report in the log for each backer, after such a lie. It needs no format.
