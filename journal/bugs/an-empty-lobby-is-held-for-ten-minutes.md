# An empty lobby is held for ten minutes

**State:** open. **Found by:** a review of the fix for [a hold that gave its players half a minute](a-hold-gave-its-players-half-a-minute.md).

## How it showed

After a true power cut, a lobby whose seats were all open refused `assign` for ten minutes, though nobody could return. `a02fbb64` waited 30 s.

## Cause

The disks are the same if they are backups, and the seats have since been assigned and played.

## What was tried

A wait of 30 s. After backups, the lobby then started by its timeout, and turn 0 changed before its player was back.

The same, in a lobby whose start timeout outlasts the ten minutes. The backend then assigned a new player, whose arrival started the match and changed turn 0.
To take orders but close no turn would be safe from that. It was not built, since it would seat players in a lobby that cannot start for ten minutes.

## Test

`a_lobby_whose_seats_are_all_open_takes_a_player_half_a_minute_after_a_power_cut` is expected to fail. The shorter wait mends it, and breaks
`backups_of_a_lobby_whose_seats_were_all_open_change_no_turn_of_a_player_who_returns_late`.

## Cost

The backend waits, or creates another lobby.
