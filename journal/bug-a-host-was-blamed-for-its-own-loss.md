# A host was taken to have the last copies from its own loss

**State:** fixed. **Found by:** the check of the promises.

## How it showed

In `seven` with seed 901, a host was accepted as lost, came back, and then lost its disk again. `health` asked for `accept-archive`, and the feed stalled, though no other host had lost anything.

## Cause

By reading: each accepted loss marked every host as a possible holder of last copies, the lost one too.

## Fix

A host that is written off counts as copied, since whatever it alone had is given up by that order.

## Test

`a_host_has_no_last_copies_from_its_own_loss` shows the cause.

## Cost

None.
