# While hosts move out of a shared folder, a search can omit archived matches and name no incomplete cell

**State:** open, and no fix has been finished. **Found by:** an independent test of the operator's tools (YO2).

## How it showed

While hosts move out of a shared folder, a search can omit archived matches and name no incomplete cell. With three of six hosts moved, it lacked 18 to 34%.

## Cause

A folder's index has only the statuses that were sent to its host. Those that stay on the shared folder never indexed what the leavers wrote, and `Company`, in `index/upkeep.rs`, does not change when another host's folder does.

## Fix

It is proposed that `Company` include the other hosts' folders.

## Test

None.
