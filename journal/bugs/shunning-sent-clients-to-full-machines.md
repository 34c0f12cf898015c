# Shunning sent clients to full machines, and took a busy node for a starved one

**State:** fixed. **Found by:** [the rehearsal on 100 machines](../dress-rehearsal.md), an independent test of overload, and the overload seed 73012434.

## How it showed

Moving clients off shunned hosts nearly doubled the p99. Idle hosts shunned a full gateway, whose players fled and came back. An overloaded host's clients fled to an overloaded gateway.

## Cause

The hosts knew only how late and how busy single threads were, and asked only their median, and no gateway.

## Fix

Nodes gossip how much of their processors they use themselves, and how much is not idle. A node that uses 70% is not slow, and clients move only if every node that would take them has room. See [the decision](../remedies.md).

## Test

`idle_hosts_shun_a_starved_host_and_not_one_that_is_merely_busy`, `a_shunned_host_keeps_its_clients_unless_every_peer_has_room` and `a_shunned_host_keeps_its_clients_if_they_would_go_to_a_full_gateway`.
The seed is `an_overloaded_hosts_clients_do_not_flee_to_an_overloaded_gateway`, but other changes of timing had made it pass before this fix.

## Cost

Two bytes in a node's gossip, in format 5. A starved machine's players stay late if one other machine is full. The figures are up to 2 s old, so a node that is filled in one moment can still be shunned.
Where neither the hypervisor nor the kernel reports stolen time, a busy node that is starved can pass for merely busy.
