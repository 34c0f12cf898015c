# An outage of the archive lost a desync's evidence

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

The bucket was down for 90 s, and matches that had desynced ended meanwhile. Most were archived with a side's `state` null.

## Cause

The match was retried more often than its evidence, so it was stored first and released with the only copy. Evidence was also given up after ten minutes.

## Fix

The host keeps trying for a day, whoever leads the match by then, and at once when the match is stored. A leader that holds evidence does not release its match, for up to ten more minutes.

A first fix left the retries with the sequencer, which still lost two matches of six. It apparently stopped once the vote on the state was forgotten, and any handover drops its evidence too.

That still left it in one host's memory, and no player is left to ask once the match has ended. So evidence that the archive refuses, or has not taken in half a second, is set aside in the data directories of that host and of one on another machine. Both offer it to the archive until it is stored, after a restart too. The log was no place for it, since a state has up to 64 MiB.

## Test

`the_evidence_of_an_ended_match_outlasts_an_outage_of_the_archive`, `the_evidence_of_an_ended_match_outlasts_a_handover_in_an_outage_of_the_archive`, `the_evidence_of_an_ended_match_outlasts_its_leader_in_an_outage_of_the_archive`.

## Cost

Such a match stays on its replicas a little longer. In an outage a host holds up to 256 MiB of evidence, and one state more, in memory and on two disks. A disk that is near its reserve takes none. The second copy needs format 3, for the transfer `archive-keep-aside`.
