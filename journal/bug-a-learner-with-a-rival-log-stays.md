# A learner whose rival log was accepted stays for ever

**State:** open. **Found by:** an independent review (seed 88100419).

## How it showed

After two accepted losses, a learner had the best log of an era that the voters had left. `accept-damage` had it take that log up in a new era, where it stayed without a leader. The group itself played on.
By reading, `health` would call the group leaderless.

## Cause

The voters do not follow a host that is no member of theirs, and a replica with a rival log ignores its dismissal.

## Fix

Not tried yet.

## Test

`a_learner_whose_rival_log_was_accepted_does_not_stay_for_ever` is expected to fail.

## Cost

None.
