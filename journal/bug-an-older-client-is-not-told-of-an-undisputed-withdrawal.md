# A client that sends no `Loaded` is not told of a withdrawal if no hashes differ

**State:** open. **Found by:** an independent review (K2).

## How it showed

Two forgers of three won every vote while the third seat was silent, and an official removed them. A client that was written before
`Loaded` existed kept their world, until the final hashes in `Ended` showed it to be out of sync.

## Cause

Such a client knows three ways to be told, and none will do.

- A `Diverged` must show two different hashes. The room has only one, and a turn's bytes are the same for every client, so an invented
  hash would be a false flag in the replay and in every game. P17 (divergence flagged) forbids that.
- After a temporary `Bye`, or one that it asks other edges about, it resumes with the world that it has.
- `Bye Malformed` stops it for good. But the edge does not know where a resumed client came from, so it could stop only some of those that it
  should, or else every such client. And the room cannot tell removed forgers from the honest players of a duel whose passes were reissued.

## Fix

None that tells such a client. It could be kept from every snapshot, by serving them only to clients that announce `Loaded` beforehand. We refuse
that: every older client would play each match from its seed, and so lose P13 (late joiners catch up) in all long matches.

A client that sends `Loaded` is told in every case, as the SDKs and the Python example are. It takes forgers who were
a majority of the seats in play, against whom P16 (colluders do not win) promises nothing.

## Test

`a_client_that_sends_no_loaded_is_told_though_no_seat_has_disputed_its_snapshot`, which is expected to fail.

## Cost

None.
