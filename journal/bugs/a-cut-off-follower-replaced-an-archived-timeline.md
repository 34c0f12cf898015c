# A follower that was cut off replaced an archived timeline with an old one

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

Once the match was archived, its timeline lacked its last 19 s, and said that it stood still.

## Cause

Any replica's copy was preferred to the archive, even if the others said that they had released the match.

## Fix

Once one says so, only the archive answers. It is also asked when one host alone has a copy, and all the others have answered.

## Test

`a_follower_that_is_cut_off_does_not_replace_an_archived_timeline`, of the decision alone. A first test on real hosts passed without the fix, since the fault switch cuts a host's API off too, and was dropped.

## Cost

None.
