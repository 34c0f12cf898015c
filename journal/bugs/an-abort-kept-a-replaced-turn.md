## Fix

1. A replica that has led while a hold was due neither saves, applies nor sends a commit index of its own term, until the hold is committed too. `raft-rs` has no switch for that, so its wrapper withholds the index.
2. A survey takes a majority's entries for committed only if some commit of their term is on record.

The first rule alone is not enough. If the power fails again just after the empty entry, a majority has saved that in its own term, and the next survey calls the whole log committed. A design review measured 7 changed turns in 800 simulated timings with the first rule, and none in 1,200 with both.

That review's draft had two faults, which we found by reading it:

- It made *every* replica with a hold due withhold later commits. A majority can go on without hearing of one replica's hold, if its vote is lost. That replica would then have applied nothing until the next election. Now only a leader's own index is withheld.
- It judged each message by the index in it. A heartbeat to a follower that lacks the empty entry has a lower index, which passed, and could have committed the replaced turn there. Now the leader's own index decides.

## Test

`an_abort_keeps_no_replaced_turn_though_the_first_leader_cannot_log_the_hold`, which was expected to fail, and `an_abort_keeps_no_replaced_turn_though_the_power_fails_again_before_the_hold`.
Two unit tests in `withholding.rs` cover the draft's faults.
[The model](../model-checking.md) has both rules. It splits in `first-leader-stalls` without the first, and in `power-cut-before-the-hold` without the second.
The fixture of `an_entry_is_committed_if_a_majority_has_saved_it_in_its_own_term` recorded no commit at all, and now records one of that term.

## Cost

No format and no request. If the power fails between a term's first commit and the next entry, an abort keeps only what the earlier terms had recorded as committed. A match that resumes loses nothing.
A leader of 0.4 in a mixed cell still has the bug. A replica that withholds an index cannot stand for election while a change of members is among those entries, until another leader commits them or it restarts.
