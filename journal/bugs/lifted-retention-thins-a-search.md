# With a bucket, a search omits kept matches if a retention that they had passed is lengthened before a sweep

**State:** open, and no fix has been finished. **Found by:** an independent test of the operator's tools (YO6).

## How it showed

With a bucket, a search omits kept matches if a retention that they had passed is lengthened before a sweep. It names no incomplete cell. By the code that lasts until the weekly comparison. The replays are still served.

## Cause

`drop_expired_files`, in `index/upkeep.rs`, drops a file as soon as it is past the cutoff, apparently since 0f882b42. Nothing notices that the cutoff has gone back.

## Fix

It is proposed to save the highest cutoff by which a file was dropped, and to compare when the present one is lower.

## Test

None.
