# After a failover, an outcome overtook its seat's inputs

**State:** fixed. **Found by:** an independent tester of the core.

## How it showed

Eight inputs waited for their seat's rate when both seats of a duel gave their outcomes, and the leader froze. The match ended at once, with six of them in no turn.

## Cause

The edge sent a new leader the outcome before the inputs. And an outcome is saved at once, but only the leader's memory held that its seat still owed inputs,
so the next leader or the seat's next connection took the seat for done.

## Fix

The edge sends the outcome after the inputs. The room saves with an outcome that its seat owes inputs. Such a seat is done once it has sent the outcome or `Finish`
again, and the inputs before that are in a turn, or once it is out of play. Until then it plays on, and keeps no other seat from joining.
A second tester found that in our first fix it did, and could play alone.

A tester of the clients lost inputs with no fault at all, since the SDKs sent an outcome ahead of those that did not fit in the window yet. Holding it back would be worse: it
could miss the end, which may come only a second after the rival's outcome. So they send `EarlyOutcome`, which is saved at once with the seat owing inputs, and `Outcome` after those.

## Test

`a_saved_outcome_waits_for_the_inputs_before_it_to_be_sent_again`, `an_outcome_follows_the_inputs_before_it_to_a_new_leader`,
`a_seat_that_owes_inputs_and_plays_on_shuts_nobody_out`, `a_match_ends_in_time_though_most_of_its_outcomes_owe_inputs`,
`an_early_outcome_is_saved_at_once_but_its_seat_is_done_only_when_it_says_so_again`, `an_outcome_is_early_at_every_leader_until_the_player_has_repeated_it`,
`an_outcome_is_early_until_the_inputs_before_it_have_been_sent` and its twin in `client.test.ts`.

## Cost

One more byte in the saved attendance, and one more optional message. If such a seat never returns, the match ends by `finish_timeout_s` and not at once.
