# One spectator throttled every UDP player of an edge thread

**State:** fixed. **Found by:** an independent review (X4).

## How it showed

One pass kept 250 displaced connections, which all reported losses. The median player's longest wait for a turn went from 104 to 915 ms.

## Cause

A connection stopped counting as a witness of congestion only when it was closed, and one with a full window is not closed until it has lingered.

## Fix

It stops counting as soon as its `Bye` is written. Nor does it count in its first second, since one pass could otherwise lie once on each
of many new connections.

## Test

`the_losses_of_clients_that_have_been_told_to_go_limit_nobody`,
`the_losses_of_connections_in_their_first_second_limit_nobody`.

## Cost

Congestion that only new connections suffer is noticed a second later.
