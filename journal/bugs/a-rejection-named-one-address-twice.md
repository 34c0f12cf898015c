# A restart's rejection named the same address twice

**State:** fixed. **Found by:** an independent review.

## How it showed

Just after a host's restart, its log and `health` could say `id 1 is held by a process at X, and not by the one at X`. It always passed.

## Cause

Peers reject a new process until it has outbid its earlier run. The message told the two apart only by their addresses.

## Fix

If those are the same, it says so, and that this is usual after a restart.

## Test

`the_rejection_of_a_restart_does_not_name_its_address_twice`.

## Cost

None.
