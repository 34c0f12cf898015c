# A seal denied matches that were answered

**State:** fixed. **Found by:** an independent test of seals on real hosts.

## How it showed

After a seal, a fork that was made just before the fault got a 404, though the remaining disk had all of it. So did a match that was made while that host was down,
and its players were told `NoSuchMatch`. Beside two blank disks, `accept-damage --all` listed no match, and then cut all off.

## Cause

Beyond its saved commit index a sealed replica applied only `Create`, so a fork stayed loading. A match that no replica had was taken not to exist.
And only a replica that knew that it had stopped listed its matches, which was not the one with the log.

## Fix

- Recorded turns are the same in any history, so they are applied too.
- A sealed group denies no id. Once the whole archive has been read, an unknown match gets a 409, and its clients hear of a cut-off with no turns. If no replica is left, one host answers edges for the group.
- Any replica with no leader lists its matches.

## Test

`a_resumed_match_whose_turns_are_not_known_to_be_committed_keeps_them`, `the_players_of_a_match_that_no_remaining_disk_knows_hear_of_a_cut_off_unless_it_is_archived`
and `a_replica_that_runs_on_beside_two_blank_disks_lists_the_matches_that_a_seal_would_cut_off`.

## Cost

A sealed group's expired and made-up ids get that 409 too, which needs format 3. A match that no disk knows reaches the feed [only if a player returns](a-seal-left-an-unknown-match-out-of-the-feed.md).
