# A flood was taken for a link's limit

**State:** fixed in the core's tests, and not tried with a real flood. **Found by:** our own reading, when links were given a memory.

## How it showed

After a flood of two minutes, a cell would admit about half of its usual players for an hour.

## Cause

A node remembered every long shortage of packets as the limit of its link.

## Fix

A node that has filled its own link still sends nearly as much as ever. A flooded one loses packets however few it sends, so its pacers cut back to a third. A shortage is now remembered
only while the node sends 60% of the most that it has sent with ease. It is forgotten once the node serves, with no shortage, as many players as it ever has.

We first believed a shortage only above the most players that the node had served. That had been [tried before](one-spectator-made-a-cell-refuse-matches.md): a cell that fills slowly would never learn its limit.

**It costs** a link that has truly shrunk by over 40% its memory. Matches still stop while it is short. A flood that leaves a node 60% of its best rate is still believed.

## Test

`a_link_that_a_flood_had_filled_takes_as_many_players_as_before` and `a_shortage_is_remembered_only_if_the_node_sends_nearly_as_much_as_ever`.
