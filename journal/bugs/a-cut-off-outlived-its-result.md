# An expired match was served as cut off

**State:** fixed. **Found by:** a review of the archive's expiry.

## How it showed

By reading. A host that was away while a match expired still had its cut-off, and until that host's next sweep the cell served it in place of the result.

## Cause

A sweep keeps a result for as long as any cut-off that it can see, but readers took any cut-off that was left.

## Fix

With folders and a retention, a reader asks for the dates of a match's cut-offs, and serves none if all have expired. One that is old is still served beside a shorter one that is not.

A cut-off that was never safe, and whose only host stays away for the result's whole retention, is still served until its own date has expired.
So is one that a sealed replica archives only after that time. That is the known issue `cut-off-outlives-result`. These options were reasoned about, and none was built.

| Option | Why not, or why |
|---|---|
| Serve no cut-off that has only one copy | Repair copies it, and the returning replica archives it again |
| Expire nothing while a host is away | A host that is away for so long has been accepted as lost, and retention must go on |
| Leave a small lasting note when a match of a sealed group expires | The lead. It needs a new kind of object that no sweep deletes, and the archive must learn which groups are sealed |

## Test

`a_cut_off_that_missed_a_sweep_is_not_served_in_place_of_its_expired_result`.

## Cost

One more call to each host for each read of an archived cut-off. It needs format 3, for `archive-date-of-cut-offs`.
