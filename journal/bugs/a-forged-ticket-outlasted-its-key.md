# A thief kept a seat after every key was retired and the seat was reissued

**State:** fixed. **Found by:** an independent review (G1).

## How it showed

Before the rotation, a thief signed itself a ticket of generation 15. After the runbook's steps the owner's new pass was refused at that
edge, and at the next change of leader the thief's input was in a turn.

## Cause

A reissue revokes only lower generations, and an edge believed a ticket's word for the seat's generation for as long as its feed was open.
Having the leader refuse higher ones would not do, since an idle standby can wait with the generation of the next reissue.

## Fix

An edge also keeps the generation that a host has confirmed. When a `ticket` key is retired it goes back to that, and closes the players and standbys that
are ahead of it with `Unreachable`, so that they must show their tickets again. Other connections stay, since nothing tells an honest pass from
a forged one with the same key. A reissue then puts a player out, and a restart of the node a spectator, or a generation that the stolen host itself has confirmed.

## Test

`a_ticket_that_was_forged_ahead_of_a_reissue_goes_with_its_key`.

## Cost

A substitute's idle standby reconnects once when a key is retired, and needs a new pass if that key signed its own.
