# Backups of all disks revive an archived match if the bucket is down, and its players return from where the backups end

**State:** open, and no fix has been tried. **Found by:** an independent test of recent fixes.

## How it showed

Backups of all disks revive an archived match if the bucket is down, and its players return from where the backups end. It plays on once the bucket is back.

## Cause

Apparently a hold that its seats confirm does not wait for the archive: see `may_have_ended`, in `leader/hearing.rs`.

## Test

None.
