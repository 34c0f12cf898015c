# A dead bystander stopped a held match

**State:** fixed. **Found by:** an independent test of holds on real hosts.

## How it showed

After a power cut one host of five stayed dead, which was none of the match's replicas. Both players were back from a snapshot, and the match never went on.

## Cause

A match that no seat confirms waits for the archive, and folders answered only if every host did.

## Fix

The archive now also says that a match is unlikely to be there, if the silent hosts are too few to have all its copies. That is enough once a player has come back.
With nobody back it is not, since that is just how a match looks which ended after the backups.

## Test

`one_silent_folder_stops_no_match_to_which_players_return` and `a_match_is_unlikely_to_be_archived_only_if_the_silent_hosts_cannot_have_every_copy`.

## Cost

An ended match can be revived if the dead host has its only copy that no backup replaced, and [its players join it afresh](one-player-revived-an-ended-match.md). A confirming seat could already do that.
