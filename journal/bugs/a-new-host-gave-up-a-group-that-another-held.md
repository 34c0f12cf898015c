# `accept-damage` succeeded at a new host, and sealed nothing

**State:** fixed. **Found by:** `a_result_that_returns_with_its_lost_hosts_outranks_the_cut_off_and_is_the_only_one`, on a quiet machine.

A host that had just started had heard no holder of the group, so it gave the group up as having left no trace. The command succeeded,
though the one replica had yet to stop, and so was not sealed. That cause was read from the code and the logs.

A host now gives a group up only if it has joined its cell, and every host that may be alive has answered. Before, 22 of 24 concurrent
runs of the test had not ended after 25 s. Afterwards 12 of 12 passed in 8 s.
