# After a failover, an outcome overtook its seat's inputs

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

Eight inputs waited for their seat's rate when both seats of a duel gave their outcomes, and the leader froze. The match ended at once, with six of them in no turn.

## Cause

The edge sent a new leader the outcome before the inputs. And an outcome is saved at once, but only the leader's memory held that its seat still owed inputs,
so the next leader or the seat's next connection took the seat for done.

## Fix

The edge sends the outcome after the inputs. The room saves with an outcome that its seat owes inputs. Such a seat is done once it has sent the outcome or `Finish`
again, and the inputs before that are in a turn, or once it is out of play.

The SDKs still send an outcome ahead of inputs that do not fit in the window yet. Those cannot change a game that is decided, and an outcome that waited for them could miss the end.

## Test

`a_saved_outcome_waits_for_the_inputs_before_it_to_be_sent_again`, `an_outcome_follows_the_inputs_before_it_to_a_new_leader`.

## Cost

One more byte in the saved attendance. If such a seat never returns, the match ends by `finish_timeout_s` and not at once.
