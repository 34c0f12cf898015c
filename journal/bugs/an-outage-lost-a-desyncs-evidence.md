# An outage of the archive lost a desync's evidence

**State:** fixed, unless the leader changes too. **Found by:** an independent test of the archive.

## How it showed

The bucket was down for 90 s, and matches that had desynced ended meanwhile. Most were archived with a side's `state` null.

## Cause

The match was retried more often than its evidence, so it was stored first and released with the only copy. Evidence was also given up after ten minutes.

## Fix

Evidence in hand is kept through any outage, and tried again as soon as its match is stored. The match is not released meanwhile, for up to ten more minutes.

Evidence that the archive has refused is still only in the leader's memory. If that leader goes once the match has ended, no player is left to ask. A cure would have to replicate states of up to 64 MiB, and has not been built.

## Test

`the_evidence_of_an_ended_match_outlasts_an_outage_of_the_archive`, `the_evidence_of_an_ended_match_outlasts_its_leader_in_an_outage_of_the_archive`.

## Cost

Such a match stays on its replicas a little longer.
