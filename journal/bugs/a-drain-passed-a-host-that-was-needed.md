# `drain --wait` passed a host whose stop cost groups their majority

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

Host 1 was drained, and host 2 died. A second `drain 1 --wait` exited with 0, and stopping host 1 stopped every match.

## Cause

The node said "already drained" without asking whether it could be spared, and the command took any 409 about a draining node for success.

## Fix

The node asks first, and the command accepts only that one refusal. A drain that has begun and cannot finish is in doubt, and not a refusal.

## Test

`a_drained_host_is_not_said_to_be_safe_to_stop_once_its_groups_need_it`.

## Cost

None.
