# A cell that was refused for its number had already written to the real cell's archive

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A new cell was started by mistake with the number and the store of a running one, while it could not reach etcd. Its hosts exited once etcd was back.
At the next restart of a real host, the real cell reported `GroupsUntraced`, and unknown ids got a 503.

## Cause

The new hosts had recorded their founding and checked in before etcd had listed their cell. The real cell took that founding for an earlier one of its own.

## Fix

A host does not take the store into use while its cell awaits its listing. It may still mark an empty store, and leave a token for a moment.

## Test

`a_cell_leaves_no_founding_and_no_check_in_until_etcd_has_listed_it`.

## Cost

Until a new cell is listed, `health` also says that its hosts do not use the archive. It takes no match then anyway. No request and no format.
