# An abort kept a replaced turn

**State:** open, as part of `backup-passes-for-power-cut`. **Found by:** the simulator's seed 53004285 of `churn,backups`.

## How it showed

Every disk went back to a backup that no host could notice. All three players returned with later turns, so the match was rightly aborted. But it was aborted at 137 turns, and a delayed spectator then got a turn 136 that differed from the players'.

## Cause

The old leader's backup ended with a turn that it had never committed, and that its successor had replaced. A hold allows for that: it records how many turns were known to be committed at the election, and an abort keeps only those.

Here the first leader after the restore had stalled segments. It could not apply its log, so it could not count those turns, and logged no hold. Its empty first entry still committed the whole log.
It then handed over, and the second leader took that commit index for one from before the restore.

A first leader that dies between those two entries should have the same effect. That was not tried.

## Possible fixes

Neither has been tried, since both change recovery and need the model checker.

- A leader with a hold due commits nothing before the hold's own entry. `raft-rs` has no such switch, and the handover needs the followers' answers.
- A replica with a hold due remembers, on disk, its commit index from before any entry of a later term, and applies nothing beyond it until the hold is committed.

## Test

`an_abort_keeps_no_replaced_turn_though_the_first_leader_cannot_log_the_hold` is expected to fail. Without the stalled segments, all its 40 runs pass.
