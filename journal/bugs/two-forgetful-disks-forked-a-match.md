# Two wiped or restored disks beside a lagging third forked every match

**State:** fixed. **Found by:** an independent review (R1, A1).

## How it showed

Two hosts came back with empty disks or on backups, while the third lagged. Forty turns reached two clients with
different bytes, and `health` passed. An archived match was played again, and a match that only the two had held got a
404.

## Cause

A survey believed a replica that showed nothing or too little, although its host knew that its disk was blank or behind
its marker.

## Fix

Such a host is in *doubt*, and each of its replicas says that it may have come further. Two replicas in doubt stop their
group until `accept-damage`. A lookup does not deny a match while two hosts are in doubt.

A doubt names the incarnations that began after the loss. It does not count against a group that invited one of those,
or whose loss was accepted with one of those answering. That keeps new hosts from stopping young groups. It also
replaces two guesses, "the group has only just been founded" and "the era has only just begun", which a lagging replica
could make wrongly.

## Test

`two_disks_that_show_that_they_forgot_stop_their_group_until_the_order`,
`backups_from_before_an_accepted_loss_are_not_believed_after_it`,
`a_host_that_was_taken_for_lost_does_not_revive_a_group_whose_other_disks_were_wiped` and
`a_match_that_only_two_wiped_disks_held_is_not_denied`.
`a_host_that_began_blank_is_not_in_doubt_about_a_group_that_invited_it_later` guards against needless stops.

## Cost

Two forgetful disks need an operator even if the third had every turn. So does a wiped host beside one that has never
run. Unknown ids get a 503 for a few seconds after two new hosts join together. The formats of the log and of the
messages between hosts changed.
