# A match's objects expired one by one

**State:** fixed. **Found by:** independent tests of the archive and of seals.

## How it showed

A match that was still served had lost its snapshots and its list of forks. Another's status went from `ended` to `cut_off`, since a late seal's prefix outlived the result.

## Cause

The sweep went by each object's own date. Only attachments waited for a status, and only for one in the same folder.

## Fix

Snapshots, forks' notes and attachments stay while their match is live, or any host has a status or a cut-off of it. Repair keeps their copies for as long. A result or a cut-off stays while any host has a cut-off that it outranks.

A lifecycle rule still goes by dates. And a host that is away from before a cut-off expires until after its result has, may serve the cut-off until its next sweep.

## Test

`a_matchs_snapshots_and_forks_are_kept_for_as_long_as_it_is`, `nothing_expires_before_a_cut_off_that_it_outranks`.

## Cost

With folders, a sweep asks each other host once about each expired match, and deletes no match while the silent hosts may have every copy of something. A result with a late cut-off is kept as long as that is.
