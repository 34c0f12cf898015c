# The archive cannot tell a wiped host from a new one

**State:** open. **Found by:** an independent review (S10, S18).

## How it showed

A host was added while another came back with an empty archive volume. Each waited for the other, neither was filled, and the feed gave 503s,
though the other two hosts had everything. `health` asked for `accept-archive`, which loses nothing then.

By reading, the opposite can happen too. Beside a host that is down, a wiped one counts as having lost nothing, so the feed may give an empty
page too soon. So does a spare whose folder is emptied while it is being filled. The cursor passes nothing.

## Cause

Only a host's own data directory records that its folder was ever part of the archive.

## Fix

None yet. Counting only folders that were once marked ended the wait. But an object that only a wiped host and an unmounted folder had then got
a 404, which is worse, so that was undone. The other hosts could record whose folders have been marked.

## Test

`a_new_host_does_not_keep_one_emptied_folder_from_being_filled` is expected to fail. `an_unmounted_folder_waits_beside_that_of_a_wiped_host` keeps
the 404 away.

## Cost

None yet.
