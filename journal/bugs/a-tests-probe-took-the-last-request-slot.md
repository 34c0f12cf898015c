# A test's own probe kept a key from holding all its request slots

**State:** fixed. **Found by:** CI.

## How it showed

Now and then the test below gave up waiting for the key to be refused. In such a run the node's audit showed that 511 requests had been admitted, of a share of 512.

## Cause

The test was wrong. It probed with the same key while its 1,200 endless requests were still arriving. A probe that waited for its turn held a slot
while the last of them were refused. Its slot then stayed free, so every later probe was served.

## Fix

The test probes only once one of the endless requests has been refused.

## Test

`a_key_that_holds_every_request_slot_it_can_keeps_no_other_key_out`.

## Cost

None.
