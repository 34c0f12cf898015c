# A promotion that was not known to be committed hid a lost majority

**State:** fixed. **Found by:** the simulator (seed 90078758 of `--mix plain,losses,forget`).

## How it showed

After an accepted loss a group had two voters, and was promoting a third when its leader was destroyed. That loss was accepted too, but the group never had a leader again.

## Cause

Recovery counted the promotion as soon as it was in the log, and saw two of three voters left. Raft counts it only once it is committed, and so needed both of the first two.

## Fix

A majority is lost too if it is among the voters that every holder of the best log knows to be committed. The members are then forced, as for any lost majority.

## Test

`a_group_of_two_goes_on_when_its_leader_is_lost_in_the_middle_of_a_promotion`.

## Cost

An answer to a survey lists those voters, which changes its layout.
