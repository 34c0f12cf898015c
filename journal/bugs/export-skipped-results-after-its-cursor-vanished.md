# The export skipped results for good if its tables were emptied while it waited

**State:** fixed. **Found by:** two independent tests, of users' situations and of suspicions.

## How it showed

The tables were emptied, or restored to before a cell's first page, while the export waited for news. The database then had 1 of the feed's 6 results,
and a current cursor.

## Cause

One statement inserted or moved the cursor, and compared the old one only if the row existed. With no row it stored the cursor
after the newest page, whatever that page had been read from.

## Fix

Only a feed's first page may add the row. Any other page updates it, and is dropped if there is none. The export then starts from the beginning.

## Test

`tables_that_are_emptied_while_the_export_waits_are_filled_again`.
