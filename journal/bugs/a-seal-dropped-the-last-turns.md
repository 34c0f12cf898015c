# A seal dropped the last turns

**State:** partly fixed. **Found by:** a review of the promises that seals had narrowed.

## How it showed

A sealed match's replay lacked its last turn, though the players had had it and the remaining disk had it.

## Cause

A follower learns that an entry is committed from the next one. Until then it may be a deposed leader's.

## Fix

A sealed replica that has such turns calls the edges, and hears their players for a second before it says how many turns are kept. It keeps a turn if two seats
name its link or a later one, and no seat names another. One seat is not enough, since a cheat can work out the link of a turn that it never had.

## What stays

If fewer than two seats are waiting at the seal, the turns are left out. So is a turn with `Ended`, since a link does not confirm the rest of a result.

A follower would know its whole log to be committed if leaders sent only what they had synced. That was tried. It puts two syncs in a row before every turn, and it broke both stories of
a degraded leader in `reach.rs`. Nor does it help if the remaining disk is the leader's.

## Test

`a_seal_keeps_the_last_turn_of_the_remaining_disk_if_two_seats_had_it_and_none_had_another` and `seats_that_had_as_many_turns_as_a_deposed_leader_do_not_have_its_turns_kept`.

## Cost

A cut-off comes 0.8 s later.
