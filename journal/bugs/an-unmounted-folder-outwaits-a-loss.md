# An unmounted folder passed for the archive once another host's loss was out of sight

**State:** fixed. **Found by:** an independent review (S10).

## How it showed

One host started without its archive volume, and the loss of the only other host with some replays was accepted. That host was then removed, or came back empty.
The empty mount point was filled and marked. Those replays got a 404 and the feed an empty page, while `health` passed. They were still on the volume.

The feed gave that empty page too if the remaining holder was simply down.

## Cause

The host waited only while the lost one was a member that had not been filled again. Nobody remembered that there had been a loss.
And the feed took it that one silent host can hide nothing, since every batch has two copies.

## Fix

The roster keeps every accepted loss. For each host it also keeps how many there had been when that host last found all of its objects on other machines that
answered. A host that is behind may have the last copies. If its folder is empty it waits, and while it is silent the feed does not say that it has caught up.
`health` fails until no host is behind. A move counts as a loss, since an operator may have filled only one folder.

`accept-loss` saves the roster before it answers, even if the order missed a host. It used not to, and the repeated order was then refused as already accepted, so the lost host
was never written off. That made a test fail now and then. `remove` counts the loss too, if nothing has yet. If the host that is behind has been given up, `health` says to start it or accept its loss.

## Test

The tests in `crates/server/cli/tests/control/last_copies.rs`, and `a_loss_is_remembered_for_each_host_until_it_has_been_copied`.

## Cost

An archive volume that is really lost between another host's loss and the next time that `health` passes takes `accept-archive`. The end of the feed gets a 503 while a
host is down in that time. The roster has a number for each loss and two for each host, and `Whereabouts` has a new field.
