# Any stall of half a second threw a snapshot's download away

**State:** fixed. **Found by:** an independent review (C2).

## How it showed

On a link that stalled for 0.7 s in every 3 s, a snapshot of 4 MB was begun 14 times in 40 s and never finished.

## Cause

The limit on silence during a download was that of live play, and a new connection cannot resume one.

## Fix

Until turns flow, both SDKs allow 1 s more. That doubles with each download that is begun again, up to 16 s.

## Test

`a_download_outlasts_a_short_stall_and_each_one_that_is_begun_again_a_longer_one`, and the same in `web/test/client.test.ts`.

## Cost

A joiner notices that its edge has died 1 s later, or more if it has lost downloads before.
