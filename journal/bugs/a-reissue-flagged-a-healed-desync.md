# A reissue told sound players that they were out of sync

**State:** fixed. **Found by:** an independent test of the promises.

## How it showed

A seat was outvoted, and reloaded. When an official later reissued an honest seat, the other got `OutOfSync`, and the status listed a second divergence.

## Cause

The reissue withdrew the snapshot that had been reloaded. Its flag leaves out revoked backers, so that a client which sends no `Loaded` drops that snapshot. Those who never loaded it see a tie.

## Fix

A match that names its players serves no snapshot to such a client, and no longer writes that flag. Other matches need it, and keep the known issue `reissue-alarms-the-sound`.

## Test

`a_reissue_flags_no_healed_desync_of_a_ranked_match`, which failed without the fix.

## Cost

None.
