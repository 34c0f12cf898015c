# Five counters were missing until their first event

**State:** fixed. **Found by:** an independent test of the promises.

## How it showed

`/metrics` lacked five listed counters, such as that of failures to accept a connection.

## Cause

Nothing registered them.

## Fix

They start at zero.

## Test

`the_counters_of_rare_events_are_served_before_the_first`, which failed without the fix.

## Cost

None.
