# `health` passed when one more host, or one machine, could not go

**State:** fixed. **Found by:** an independent review (L9).

## How it showed

A full cell of four lost a host, and passed. After the next drain 52 players had no place. Another cell had grown from two
machines to four, and passed, but one machine's death stopped half of its matches.

## Cause

No check counted places. Replicas may share a machine while a cell has under three, and nothing looked at them again.

## Fix

`health` fails unless the seats fit without any one host's machine, and while a group has two replicas on one machine of three or
more. A leader replaces such a voter as it would a lost one. It also fails unless the rooms' replicas fit on the hosts that would be
left, if those are on three machines. That check was missing at first.

## Test

`the_seats_must_fit_without_any_one_host`, `the_replicas_must_fit_without_any_one_host_if_three_would_be_left`,
`two_replicas_on_one_machine_are_a_problem_once_the_cell_has_three`,
`a_voter_that_shares_a_machine_with_another_is_replaced_once_there_is_a_third`.

## Cost

A cell that grows to three machines copies such groups once.
