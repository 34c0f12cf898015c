# Any local user could read live turns

**State:** fixed. **Found by:** an independent review.

## How it showed

Logs, segments and replays had the modes that the usual umask gives.

## Cause

Nothing set a mode.

## Fix

A node sets its umask, and closes `wal`, `segments`, `replays` and `feed` if they are open. It leaves alone the folders that its settings name, since one of those might be `/tmp`.

## Test

`turns_replays_and_keys_are_closed_to_other_users`.
