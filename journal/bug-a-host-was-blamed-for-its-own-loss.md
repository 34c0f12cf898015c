# A host is taken to have the last copies from its own loss

**State:** open. **Found by:** the check of the promises.

## How it showed

In `seven` with seed 901, a host was accepted as lost, came back, and then lost its disk again. `health` asked for `accept-archive`, and the feed stalled, though no other host had lost anything.

## Cause

By reading: each accepted loss marked every host as a possible holder of last copies, the lost one too.

## Fix

We tried counting a host that is written off as copied. An independent tester then had one return whole with the last copies and lose its disk, which gave wrong 404s, so that was undone.
It should count as copied only once it has been seen empty, or has checked its copies.

The same tester got those 404s without that change, if the host dies within about 2.5 s of its return. Those replays had been accepted as lost once, and the order withdrawn.

## Test

`a_host_has_no_last_copies_from_its_own_loss` is expected to fail, and shows the cause.

## Cost

None.
