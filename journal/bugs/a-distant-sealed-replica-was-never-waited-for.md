# A distant sealed replica was never waited for

**State:** fixed. **Found by:** the simulator's seed 731292 of `plain,losses,forget`.

## How it showed

The only replica of a sealed group was a round trip of over a second from the edges. Its players kept dialling, and never heard of their cut-off.

## Cause

An edge sends a client away after 1.1 s without an answer from the leader, so that it can fail over in time. The feed closed with its last client, and the next attempt began again.

## Fix

A sealed group closes no turn and elects nobody, so there is no hurry. Its clients now wait for the 4.5 s that an edge allows any stalled request.
That covers every connection that an edge keeps at all, since it closes one whose ping takes 3 s. The cost is that a client at an edge which has just lost the replica moves up to 2 s later.

## Test

`a_player_hears_of_its_cut_off_from_a_sealed_replica_that_is_far_away`, which failed first.
