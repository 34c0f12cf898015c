# A long cursor forgot streams that its host had not heard of

**Found by:** `the_feed_takes_its_cursor_however_many_restarts_there_were`, in one run of several.

## How it showed

A reader of 5,000 streams got 1,500 events twice. The feed allows repeats, and nothing was skipped.

## Cause

A cursor that has grown too long drops the streams that are gone. The host judged that by its hints, which lack any stream that it has not listed or been told of. This is from reading: the failure did not repeat.

## Fix

The host lists the feed before it shortens a cursor.

## What it costs

One listing for each bookmark.

## Test

The same test, which shows it only if a host's first listing falls while the test is writing its streams.
