# A group whose last copy was a learner's stood still after `accept-damage`

**State:** fixed. **Found by:** the simulator, with `--mix churn,forget`.

## How it showed

All three voters had lost their logs. After the order the learner had no leader for ever, and `health` named no cure.

## Cause

A host that holds nothing is drawn in by a request for its vote, and a learner asks for none.

## Fix

A replica's question whether it is still a member draws the voters in too. A former member that has the last copy
asks it as well.

## Test

`a_group_goes_on_from_a_learners_log_if_the_loss_of_all_its_voters_logs_is_accepted` and
`a_group_whose_last_copy_is_on_a_former_host_goes_on_after_the_order`.

## Cost

None.
