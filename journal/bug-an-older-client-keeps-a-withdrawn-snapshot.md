# A client that sends no `Loaded` can keep a forged world after the forgers are removed

**State:** open. **Found by:** an independent review (K2).

## How it showed

Two forgers of three won every vote, and an official removed them. The SDKs started again. A client that was written before `Loaded`
existed, and had come from one of the older snapshots, was told nothing.

## Cause

The only message that makes such a client start again is a `Diverged` for its snapshot's turn. The room raises that from the vote's
hashes, which it keeps for the spectator delay and four votes more. If no hashes differ, P17 (divergence flagged) forbids the flag altogether.

## Fix

None is possible where no hashes differ. For old votes, the room could keep one dissenting hash with each old win, which has not been
tried. It takes forgers who were a majority of the seats in play. A client avoids it by sending `Loaded`.

## Test

`a_client_that_sends_no_loaded_is_told_when_its_snapshots_backers_are_removed`, which is expected to fail.

## Cost

None.
