# A crowd passed the cache while its match had no head

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

With two hosts paused, 600 viewers made about 200 requests a second of the origins, in place of one. No release had this.

## Cause

A head's key now changes every 10 s, so that none is served stale for ever. With nothing under the new key, every viewer waited for the lock, and went to the origins after 5 s.

## Fix

The lock outlasts a viewer's patience.

## Test

Only the review's own scene shows it. CI has no test of it.

## Cost

None.
