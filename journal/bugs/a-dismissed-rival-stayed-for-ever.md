# A running replica of a rival side stayed for ever, with no leader

**State:** fixed. **Found by:** the simulator (seed 980010777).

## How it showed

In `--mix plain,losses,forget`, two sides had each gone on, and an operator chose one. Two hosts of the other kept their replicas, which never had a leader again. The cell never became whole.

## Cause

A replica with a rival log is dropped only once a survey has allowed that. These were running, and were no members of the chosen log, so nothing sent them into a survey.

## Fix

A running rival that is told that it is no member begins a survey, and asks the host that told it.

## Test

`a_running_rival_that_is_dismissed_begins_a_survey`, and the seed in `hosts_that_are_given_up_beside_disks_that_forget_change_no_turn`.

## Cost

None.
