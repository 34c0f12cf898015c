# A client that sends no `Loaded` kept a forged world after the forgers were removed

**State:** fixed. **Found by:** an independent review (K2).

## How it showed

Two forgers of three won every vote, and an official removed them. The SDKs started again. A client that was written before `Loaded`
existed, and had come from one of the older snapshots, was told nothing.

## Cause

The only message that makes such a client start again is a `Diverged` for its snapshot's turn. The room raised that from the vote's
hashes, which it kept for the spectator delay and four votes more.

## Fix

The room keeps the seats' hashes with each of its last 256 wins, withdrawn or not. A withdrawn one is flagged as soon as two of them
differ, however much later that is. [If none ever do](an-older-client-is-not-told-of-an-undisputed-withdrawal.md), there is no flag to raise.

## Test

`a_client_that_sends_no_loaded_is_told_when_its_snapshots_backers_are_removed`, `a_withdrawn_snapshot_is_flagged_when_a_hash_differs_however_much_later`.

## Cost

About 80 bytes of memory for each old win, which is 5 KB for a match of an hour. A room's checkpoint has a new layout.
