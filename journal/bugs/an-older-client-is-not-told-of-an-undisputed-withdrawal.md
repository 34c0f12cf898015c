# A client that sends no `Loaded` is not told of a withdrawal if no hashes differ

**State:** fixed in matches that name their players. **Found by:** an independent review (K2).

## How it showed

Two forgers of three won every vote while the third seat was silent, and an official removed them. A client that was written before
`Loaded` existed kept their world, until the final hashes in `Ended` showed it to be out of sync.

## Cause

Such a client knows three ways to be told, and none will do.

- A `Diverged` must show two different hashes. The room has only one, and a turn's bytes are the same for every client, so an invented
  hash would be a false flag in the replay and in every game. P17 (divergence flagged) forbids that.
- After a temporary `Bye`, or one that it asks other edges about, it resumes with the world that it has.
- `Bye Malformed` stops it for good, and a player that stops is dropped, and counts as a quitter.

## What was thought at first

None is possible while such a client must keep working, and keep P13 (late joiners catch up). Take two matches of three seats. In both, seats 0 and 1 vouch for a snapshot while seat 2 is away, the client
loads it, and an official then revokes their passes. In one the snapshot is true, and in the other it is forged. The server never runs the game, so the two differ only in bytes
that it cannot judge, and it must send the client the same messages in both. In the first the client must play on, and no flag may be raised. The older protocol has no other
message that makes a client drop its world and play on. So it keeps its world in the second too.

We tried stopping it anyway (423f3bb3). The room saved which pass was sent which snapshot, and after a withdrawal the edges sent just those clients `Bye Malformed`, wherever they
had resumed. That worked on real processes, through the death of the leader. But a tester showed what the argument predicts: removing one seat of three stopped an honest third
player, who had rejoined from a true snapshot. One cheat could also stop a rival, or a duel's late spectators, by changing its own hash. A narrower rule would mend that last case,
but not the first. A spectator that resumed with a new pass was still missed. Those take no forgers at all, so they are worse than this bug, and the change was undone.

The client could also be kept from every snapshot, by serving them only to clients that announce `Loaded` beforehand. Every older client would then
play each match from its seed, and so lose P13 (late joiners catch up) in all long matches.

A client that sends `Loaded` apart from its `Hello` looks like such a client until that arrives. So the last turn can [wait for it](the-last-turn-overtook-a-withdrawal.md) only briefly.

A client that sends `Loaded` in one write with its `Hello` is told in every case, as the SDKs and the Python example are. It takes forgers who were
a majority of the seats in play, against whom P16 (colluders do not win) promises nothing.

## Fix

The second policy above is safe, and it is now taken where a result counts: in a match that names its `players`, a client gets a snapshot only if
`Loaded` came in one write with its `Hello`. Any other plays from the seed. A new field in `Hello` would have done too, but would have taken
snapshots from the released SDKs, which already write the two together.

Other matches keep P13 for every client. There it takes forgers who are a majority, against whom P16 promises nothing.

## Test

`a_ranked_matchs_snapshot_goes_only_to_a_client_that_can_always_be_told_of_its_withdrawal`.
