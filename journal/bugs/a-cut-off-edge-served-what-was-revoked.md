# An edge that was cut off from the leader served a withdrawn forgery, and fed a revoked pass

**State:** fixed. **Found by:** an independent review (K5, A7).

## How it showed

With one path cut, 20 of 20 spectators were served a forgery after both of its backers had been removed. A revoked pass got 14
later turns on its old connection, and 29 on a standby that it opened afterwards.

## Cause

An edge trusted the leader's answer about a snapshot for 2 s. Followers relayed turns, but not revocations.

## Fix

Before it sends a snapshot, the edge needs the answer to a `Confirm` that left after the joiner came. The leader answers once it has saved
another entry, as it does for a `Welcome`. A ping would not do, because a leader that has been deposed still answers those. Joiners
share one `Confirm`.

A follower sends `Revoked` ahead of the turns that it relays.

## Test

`an_edge_that_cannot_hear_of_a_withdrawal_serves_no_new_joiner_from_its_cache`,
`a_revocation_from_a_follower_stops_the_turns_that_it_relays`,
`a_follower_tells_of_a_revocation_once_and_ahead_of_the_later_turns_that_it_relays`. The simulator no longer allows 3 s for a withdrawal.

## Cost

A join from a snapshot takes a round trip and a sync longer, and up to 100 ms more in a crowd. It waits while the group can save nothing.
Edges and hosts have two new messages.
