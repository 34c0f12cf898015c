# Two `keys rotate` at once left a stale `trust.pem`

**State:** fixed. **Found by:** an independent test of operators' commands.

## How it showed

`authority add` and `datagram add` ran side by side and both exited 0. In 60 of 300 tries, `trust.pem` lacked a new key.

## Cause

Each command writes `trust.pem` from the other kinds' files, and none locked the folder.

## Fix

Making keys, rotating them and adding names all lock the folder. On a file system that cannot lock a folder they go ahead as before.

## Test

`changes_to_one_folder_at_once_all_take_effect`.

## Cost

None.
