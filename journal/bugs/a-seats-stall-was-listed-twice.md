# A seat's stall was listed twice

**State:** fixed. **Found by:** an independent study of the unsteady tests.

## How it showed

After one freeze, a seat had two stalls a few milliseconds apart.

## Cause

A leader dates a report by its arrival, and merged only equal ones. Why the report came twice was not traced.

## Fix

A seat has one stall for a turn, and the first report stands.

## Test

`a_stall_that_is_reported_twice_counts_once`.

## Cost

None.
