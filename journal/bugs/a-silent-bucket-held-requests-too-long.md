# Beside a silent bucket, requests took 30 s and 60 s

**State:** fixed. **Found by:** the check of the promises.

## How it showed

The bucket took connections and said nothing. A request about an archived match got its 503 just after the 30 s that a caller allows, and one for its replay after 60 s.

## Cause

The bucket's client allowed 30 s of silence, and a download waited that out twice.

## Fix

It allows 20 s, and a download does not ask again a bucket that was so slow to fail.

## Test

`a_long_download_succeeds_and_many_streams_are_listed_in_time` holds the 20 s. `a_download_waits_for_a_silent_bucket_only_once` counts the requests.

## Cost

A bucket that takes between 20 and 30 s to begin an answer now counts as down.
