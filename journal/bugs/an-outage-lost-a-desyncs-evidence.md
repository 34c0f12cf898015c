# An outage of the archive lost a desync's evidence

**State:** fixed, unless the host stops too. **Found by:** an independent test of the archive.

## How it showed

The bucket was down for 90 s, and matches that had desynced ended meanwhile. Most were archived with a side's `state` null.

## Cause

The match was retried more often than its evidence, so it was stored first and released with the only copy. Evidence was also given up after ten minutes.

## Fix

The host keeps trying for a day, whoever leads the match by then, and at once when the match is stored. A leader that holds evidence does not release its match, for up to ten more minutes.

A first fix left the retries with the sequencer, which still lost two matches of six. It apparently stopped once the vote on the state was forgotten, and any handover drops its evidence too.

The evidence is still only in one host's memory. If that host stops once the match has ended, no player is left to ask. A cure would have to replicate states of up to 64 MiB, and has not been built.

## Test

`the_evidence_of_an_ended_match_outlasts_an_outage_of_the_archive`, `the_evidence_of_an_ended_match_outlasts_a_handover_in_an_outage_of_the_archive`, `the_evidence_of_an_ended_match_outlasts_its_leader_in_an_outage_of_the_archive`.

## Cost

Such a match stays on its replicas a little longer. In an outage a host holds up to 256 MiB of evidence, and one state more.
