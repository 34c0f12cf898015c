# A returning host founded a group as it was removed

**Found by** the control plane's simulation, once cells removed silent hosts by themselves.

A silent host was given up, and the others found that no group named it. It returned just then. It heard their statuses at once, but their register only up to a second later, so it took a match and founded a group.
The removal was then recorded, and that group had lost a voter.

A host now sends the register ahead of its status to a returning host that is being removed. A founder needs the status of another voter, so it has the register first.
Making a host wait for a register after its start was the first idea. That misses one that was only cut off or frozen.

**Test:** `a_host_that_returns_while_it_is_being_removed_founds_no_group`.
