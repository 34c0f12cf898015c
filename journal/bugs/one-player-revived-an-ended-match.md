# One player revived an ended match

**State:** partly fixed. **Found by:** a review of [the fix for a dead bystander](a-dead-bystander-stopped-a-held-match.md).

## How it showed

A match ended, its hosts went back to backups, and a dead host had the only copy of its result. One player joined afresh, and the match went on with other turns.

## Cause

One attached seat was enough to take "unlikely to be archived" for "not archived". And any seat that came to a lobby from the seed confirmed it, so that it needed no archive at all.

## Fix

Both now take every seat that the hold waits for. With fewer the match waits for the archive. If only one silent host is missing, it is cut off after the usual ten minutes, which a result outranks.

## What stays

A match is still revived if all its players join it afresh, though they have seen it end. To wait for the dead host then too fails
`one_silent_folder_stops_no_match_to_which_players_return`, in which the hosts see the same after a true power cut.

## Test

`a_player_who_joins_afresh_does_not_revive_a_match_whose_result_is_on_a_dead_host` and `one_player_does_not_start_a_lobby_again_whose_result_may_be_on_a_dead_host`.

## Cost

After a power cut, a lobby with a no-show waits while the archive is out of reach. It is cut off if a host with a folder stays dead for ten minutes, and so is a pause that no seat confirms.
