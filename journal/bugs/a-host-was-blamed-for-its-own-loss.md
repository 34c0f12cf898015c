# A host was taken to have the last copies from its own loss

**State:** fixed. **Found by:** the check of the promises.

## How it showed

In `seven` with seed 901, a host was accepted as lost, came back, and then lost its disk again. `health` asked for `accept-archive`, and the feed stalled, though no other host had lost anything.

## Cause

Each accepted loss marked every host as a possible holder of last copies, the lost one too.

## Fix

The roster records whose folders each loss covers, and counts for a host only those that cover another. Its own loss takes no copy from any other host.
A tester showed the exception: another host may be on a backup. So a loss also covers each host that is silent at the order, or has rebooted or been restored since the lost one last compared folders with it.

We first tried counting a host that is written off as copied. That also forgot the other hosts' losses, and gave wrong 404s when one returned whole with the last copies, so it was undone.

## Test

`a_host_that_returns_from_the_only_loss_and_is_wiped_is_filled_without_an_order`, `a_host_has_no_last_copies_from_its_own_loss`,
`a_host_that_returns_from_its_loss_beside_a_rebooted_one_is_missed_if_it_is_wiped`.

## Cost

The roster's format changed, on disk and between hosts.
