# A client that sends no `Loaded` was not told of a withdrawal if no hashes differed

**State:** fixed. **Found by:** an independent review (K2).

## How it showed

Two forgers of three won every vote while the third seat was silent, and an official removed them. A client that was written before
`Loaded` existed kept their world, until the final hashes in `Ended` showed it to be out of sync.

## Cause

Such a client knows three ways to be told, and none would do.

- A `Diverged` must show two different hashes. The room has only one, and a turn's bytes are the same for every client, so an invented
  hash would be a false flag in the replay and in every game. P17 (divergence flagged) forbids that.
- After a temporary `Bye`, or one that it asks other edges about, it resumes with the world that it has.
- `Bye Malformed` stops it for good. But an edge did not know where a resumed client came from, so it could stop only some of those that it
  should, or else every such client.

## Fix

The room remembers it. Before an edge sends a snapshot to a client that has sent no `Loaded`, it tells the leader the pass and the turn. The `Confirm`
that every joiner waits for anyway then saves that. After a withdrawal, each edge asks the leader about its clients of this kind, wherever they first joined.
Those who were given that snapshot get `Bye Malformed` 3 s later, unless they have sent `Loaded` or started again by then. A pass that joins afresh is cleared.

The SDKs follow each `Hello` with a `Loaded` that names no snapshot, so nothing is saved for them.

We did not keep such clients from all snapshots, since they would then lose P13 (late joiners catch up) in every long match.

## Test

`a_client_that_sends_no_loaded_is_stopped_though_no_seat_has_disputed_its_snapshot`, in which the client's first edge and its leader die before the removal;
`a_room_knows_whose_snapshot_is_withdrawn_until_they_start_again`, `a_room_remembers_a_bounded_number_of_origins`,
`a_client_that_sends_no_loaded_gets_a_snapshot_only_once_the_room_has_saved_that`, `a_client_whose_origin_is_withdrawn_is_stopped_unless_it_sends_loaded_in_time`.

## Cost

The room cannot tell removed forgers from the honest players of a duel whose pass was reissued. So such a client is stopped then too, where an SDK starts again.

Each snapshot that it is sent costs about 12 bytes of the room's log and state. After 65,536 in one match, further such clients play from the seed.
Two of them that share a pass count as one. Records, checkpoints and the messages between edges and hosts have new layouts.
