# A sealed replica gave up turns that a disk had

**State:** partly fixed. **Found by:** a review of a failing seed, and an independent test under a shortage of memory.

## How it showed

A cut-off had `turns_lost` and no replay, though a remaining disk had its turns. A game that restarted after a seal could also be told that a new input was saved.

## Cause

- A replica made segments only of entries that it knew to be committed, so it could not give one to a replica that knew more.
- It gave up a segment at the first read that failed, and then deleted it.
- It welcomed every player with `first_seq` 0, so old inputs in the turns passed for new ones.

## Fix

It makes segments of its whole log, which is safe since no two segments have one name. It reads an unreadable file again for 20 s. It numbers inputs as a leader does.

## What stays

The last turns of the remaining log are left out, [unless players confirm them](a-seal-dropped-the-last-turns.md). That disk is the same if the leader died before its own sync, and the other two saved
another turn in that place. Keeping them is the planted bug "the whole log is kept", which changes a turn. Read errors that last over 20 s [were mended later](a-seal-deleted-turns-that-it-could-not-read.md).

## Test

`a_sealed_replica_offers_every_segment_that_it_has_as_entries`, `a_seal_gives_up_no_segment_for_read_errors_that_pass` and
`a_game_that_restarts_after_a_seal_numbers_its_inputs_above_those_in_the_turns`.

## Cost

A cut-off with real damage reaches the archive 20 s later.
