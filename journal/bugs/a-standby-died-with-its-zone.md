# A player whose standby died with its zone waited 1.5 s

**State:** fixed for the one cause that was found. **Found by:** `scripts/day`, in which over 1% of the players that a zone's death hit waited 1.5 s, against 0.19 s for a machine.

## Cause

A client whose edge falls silent moves to its standby, and tries no other edge until its turn is 1.4 s late. That spares a busy cell a second crowd of handshakes, and assumes that the standby is alive.

Neighbours in a list of edges are in different zones, so it usually is. But a player who has been given a new home keeps its standby there for 5 to 20 s before it moves, and that home may be in the zone of its present edge. The day's cells keep growing and shrinking, so some players always are on their way.
This was traced in the code and in a test of one session. `scripts/day` has not been run since, so we do not know that it explains all of those players.

## Fix

If the standby is not the silent edge's neighbour, and has brought no turn, the next edge is tried after 250 ms. Such a player then waits about 0.6 s and one handshake.

To do so for every standby that has brought no turn would be simpler. But that is the whole crowd of a dead host during an election, when the edges have least time for handshakes.

## Test

`a_standby_at_a_new_home_is_not_waited_for_long_since_it_may_have_died_with_its_zone`.

## Cost

One needless handshake, for a player on its way home whose standby takes over 250 ms to answer in a failover.
