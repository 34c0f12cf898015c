# A large match took no seat's input while its backend sent much

**State:** fixed. **Found by:** an independent test of replication.

## How it showed

With 250 seats and 20 KiB of the backend's inputs in each turn, no input of 1,024 bytes was in any turn.

## Cause

The seats share equally what the announcements leave. A share that is shorter than a seat's next input takes nothing.

## Fix

Such seats pool their shares, with room that is kept for one more input, and take turns.

## Test

`seats_take_turns_when_the_backend_leaves_each_less_than_one_input`.

## Cost

None.
