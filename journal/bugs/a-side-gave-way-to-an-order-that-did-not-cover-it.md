# One of two sides gave way to an order that did not cover its turns

**State:** fixed. **Found by:** a review of the rules that rank two sides, after testers had broken five of them in turn.

## How it showed

Two sides of a cell had each gone on after an accepted loss. The clocks were right. In three scripted stories, one side's saved turns were replaced and no operator was asked.

- Its hosts' loss had been accepted at a spare and withdrawn at once. The other side never knew of that order, and had only accepted the loss of a spare.
- It had played on after its loss was accepted. The other side then accepted the loss of a spare, which made the old order seem new.
- It had played on after its loss was accepted, and had needed no era for its own order.

## Cause

A log said only when it had last followed an order, about any host. Whether a host had been lost was looked up in the register when the sides met, with dates of withdrawals to guess what had stood when.
And three different rules compared those dates, one for each way in which the logs could be ranked.

## Fix

A leader logs which hosts are lost, each with the date of its order. Whether two logs have parted is read from their positions, with no clock, and an operator must then choose.
There is one exception, the same in both directions, and it reads only the two logs. A log gives way if the other has committed the loss of its very host, over 5 s after any order that it has followed itself and no earlier than its last
checkpoint, and if no clock shows a sign of being wrong. The register's dates of withdrawals are gone, and the model now runs the whole rule.

We considered having no exception, which would need no clock and would close [the last case](unseen-fast-clock-ranks-two-orders.md). But [two sides with right clocks](two-losses-began-one-era.md) must go on by
themselves with the later one's turns, and only a clock tells their disks from those of the opposite order.

## Test

`a_stale_log_does_not_prevail_by_a_loss_that_was_withdrawn_and_never_reached_it`, `the_loss_of_a_spare_does_not_renew_an_order_that_the_other_side_has_outlived`,
`a_side_that_needed_no_era_keeps_the_turns_that_it_saved_after_the_others_order`, `an_order_that_both_logs_have_does_not_part_them_by_being_logged_again`.

## Cost

An operator must also choose if the two orders are within 5 s of each other, or if the later side had no leader to log its order before the sides met.
Each replica writes one more record when it applies such an entry. The layouts of entries, checkpoints and the register changed.
