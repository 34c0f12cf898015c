# `admin remove` took away the hosts that had the archive's last copies

**State:** fixed. **Found by:** an independent review (S11, L7).

## How it showed

Three hosts were given up, stopped and removed. No command was refused and `health` passed, but their replays and
results were gone.

## Cause

A host that was given up still counted as a copy while it ran, and `remove` looked only at groups.

## Fix

The copies of a host that is given up no longer count, so it hands them over. Each host tells the others on whose
folders it last found its other copies, and under which epochs. `remove` is refused unless those hosts all answer, with
the same epochs and sound folders, or the host's loss has been accepted.

## Test

`hosts_that_are_given_up_hand_their_archive_over_and_can_then_all_be_removed`,
`a_host_that_may_have_the_last_copy_of_a_replay_is_removed_only_once_its_loss_is_accepted`.

## Cost

A restart cannot be told from a restore, so a dead host needs `accept-loss` before `remove` if another has restarted
since it died. Probes between hosts have a new field, and there is a new call.
