# A watch that could not be taken off a bucket's mark stopped all archiving

**State:** fixed before any release. **Found by:** an independent review of the changes to the archive.

## How it showed

In a bucket that refuses to overwrite objects, a lifecycle rule deleted the mark, which was put back. Some days later no match was archived, and `health` passed.

## Cause

The mark still named its watched batch after the hosts had swept that. The check behind `health` ignored an expired batch, but `Store::is_in_place` did not.

## Fix

The first tells the store that the batch has expired.

## Test

None of its own. It takes a bucket that refuses to overwrite, which the tests do not have.

## Cost

None.
