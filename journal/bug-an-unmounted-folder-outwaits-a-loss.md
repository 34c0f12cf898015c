# An unmounted folder passes for the archive once another host's loss is out of sight

**State:** open. **Found by:** an independent review (S10).

## How it showed

One host started without its archive volume, and the loss of the only other host with some replays was accepted. That host was then removed, or came back empty at once.
The empty mount point was filled and marked. Those replays got a 404 and the feed an empty page, while `health` passed. They were still on the volume.

## Cause

The host waits only while the lost one is a member that has not been filled again. It does not remember that there was a loss.

## Fix

None yet. The roster could count losses, and each host save that count while its folder is right. An empty folder would then wait if the count has risen.

## Test

`a_loss_is_remembered_for_an_unmounted_folder_after_its_host_is_filled_or_removed` is expected to fail. It shows the cause.

## Cost

None yet.
