# A full cell's new host got no players, while the others' all moved

**State:** fixed. **Found by:** an independent test of overload.

## How it showed

After a dead host was replaced, 13,000 players made 23,000 moves between the two busy hosts. The new one had 5 of them after 130 s.

## Cause

Edges told their clients of new addresses with a `Move`, which took each to its standby. Balancing moved no player while any node was late, and the full hosts always were.

## Fix

Players are told with a `Home` that names their present edge. Balancing asks only whether the receiver has time. Each `Home` also puts the standby at another edge, in another zone where there is one. See [the decision](../remedies.md).

## Test

`players_learn_of_a_replacement_without_moving_and_keep_their_standbys_in_other_zones` and `a_node_without_room_is_sent_no_player_and_does_not_keep_its_own`.

## Cost

A player that was away from its home when it was told stays where it is, until balancing moves it. Spectators, and clients older than version 3, still move once.
