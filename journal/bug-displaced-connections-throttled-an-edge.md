# One spectator throttled every UDP player of an edge thread

**State:** fixed. **Found by:** an independent review (X4).

## How it showed

One pass kept 250 displaced connections, which all reported losses. The median player's longest wait for a turn went from 104 to 915 ms.

## Cause

A connection stopped counting as a witness of congestion only when it was closed, and one with a full window is not closed until it has lingered.

## Fix

It stops counting as soon as its `Bye` is written.

## Test

`the_losses_of_clients_that_have_been_told_to_go_limit_nobody`.

## Cost

None.
