# `--etcd` and `--peer` added to the config file's lists

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

With one etcd in the file and another in a flag, a cell's hosts registered in either, and `health` passed.

## Cause

The file becomes flags in front of the real ones. The last of a plain flag wins, but those of a list add up.

## Fix

A list of the file is left out if its flag is given.

## Test

`a_flag_replaces_a_list_of_the_file`.

## Cost

Whoever relied on the sum must give the whole list in one place.
