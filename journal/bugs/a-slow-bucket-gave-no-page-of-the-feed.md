# A reader that had fallen behind got no page from a slow bucket

**State:** fixed. **Found by:** an independent tester of the clients.

## How it showed

The bucket took 130 ms a request, and 895 results were unread. No host answered within the 30 s that a caller allows, and each retry began at the same cursor.

## Cause

A page's time was looked at only between streams, and one stream's batches are fetched in turn.

## Fix

It is looked at before each batch.

## Test

`a_page_that_is_out_of_time_ends_with_its_first_events`.

## Cost

None.
