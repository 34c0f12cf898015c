# Four connections with no key held `/readyz` up for 20 s

**State:** fixed. **Found by:** an independent review (X10).

## How it showed

Four connections each asked for `/readyz` 1,000 times, and an honest probe was answered after 19.5 s.

## Cause

All callers waited in one queue that passed 200 a second.

## Fix

The queue is gone. The answer was already cached, so that the replica thread is asked only ten times a second.

## Test

`a_flood_of_probes_holds_up_no_other`.

## Cost

None.
