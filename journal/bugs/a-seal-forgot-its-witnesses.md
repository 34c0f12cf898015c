# A seal forgot the turns that players had confirmed

**State:** fixed. **Found by:** a review of [an earlier fix](a-seal-dropped-the-last-turns.md).

## How it showed

Two players confirmed a sealed match's last turn, and were told that it was kept. Its host restarted, and the match then had a turn less.

## Cause

What the players had confirmed was only in memory.

## Fix

It is a note in the write-ahead log, which follows each `Base` of the group. The note has the last turn's link, so it vouches for no other turn if damage changes the end of the log.
Clients are told only once the disk has the note, or the archive has the matches. So a full disk holds nothing up by itself.

## Test

`a_sealed_replica_keeps_its_last_turn_through_a_restart_beside_an_outage_of_the_archive` and `players_hear_that_their_last_turn_is_kept_only_once_a_disk_or_the_archive_has_that`. Both failed without the fix.

## Cost

Those players hear of the cut-off up to 0.2 s and one sync later. The note needs format 3.
