# A match was given up just as its replay had finished loading

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

A create from a replay was interrupted, and tried again ten minutes later. It got a 201, and then the match vanished, with nothing in the archive. A moment later the same retry
got a 404, or a 400 if another try had begun afresh. A caller takes either as final.

## Cause

A leader releases a match whose turns have stopped coming for 600 s. It judged by what was applied, so the last piece could be ahead of the release in the log, and the
release then removed a whole match. A piece that came after the release was answered like any call about an unknown match.

## Fix

Giving up has a command of its own, which does nothing if the match has finished loading. A piece whose match is gone, or has begun again, gets a 503.

## Test

`a_match_whose_last_piece_comes_as_its_time_runs_out_is_kept` and `a_piece_of_a_match_that_was_given_up_meanwhile_may_be_tried_again`.

## Cost

The log has one more kind of command, and calls between nodes one more refusal.
