# Clients were told of a backup's cut-off, though a replica with more turns ran

**State:** fixed. **Found by:** the check of the promises, in `given-up` with seeds 2207 and 2208.

## How it showed

Two replicas were on backups beside a sound one, and their group was sealed. Clients were told that 95 turns were kept, and the status and the replay then had 125. No turn differed.

## Cause

A sealed replica waited for the others before it archived a match, but served its clients at once.

## Fix

It waits for both alike: 200 ms, or 2 s if another has announced more turns. It then calls the edges only if it knows of no better replica.

## Test

`no_client_is_told_of_a_backups_cut_off_while_a_replica_with_more_turns_runs` failed before.
