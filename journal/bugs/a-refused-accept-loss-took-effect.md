# During an upgrade, a refused `accept-loss` changed saved turns

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

One host of four was upgraded. It refused `accept-loss`, yet the match went on from a lagging log, and 40 turns got other bytes.

## Cause

All hosts were told at once, and each judged alone. The old ones obeyed, and the register spread that. One refusal was reported as if nothing had changed.

## Fix

`OrderCase` looks at every node's format before any host is told, for `accept-damage` too. A refusal is reported only if no host can have acted. Otherwise the order is in doubt.

## Test

`no_host_is_told_to_accept_a_loss_or_damage_while_one_may_be_of_format_1` and
`an_order_that_succeeds_is_in_effect_one_that_is_refused_is_not_and_any_other_can_be_repeated`.

## Cost

An order takes two more rounds of calls. A node of an older build still gives orders in the old way.
