# A download that its caller had abandoned was still read to its end

**State:** fixed. **Found by:** an independent review (X7).

## How it showed

A caller that hung up got its download's slot back, while a thread went on checking the whole replay. So one key could keep more threads busy than it had slots.

## Cause

Work on a blocking thread cannot be cancelled.

## Fix

Those checks read through a guard, which fails as soon as nobody waits for them.

## Test

`a_replay_is_read_no_further_once_its_caller_has_gone`.

## Cost

None.
