# A match whose three disks were gone got a 503 for ever, whatever was accepted

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

All three hosts of a group were lost or wiped, in a larger cell. After every order `health` passed, but the match got a 503 until all the other hosts had restarted.

## Cause

They remembered its last leader, and sent every caller there.

## Fix

A leader whose loss is accepted, or that is removed, is no evidence of the group until it is heard to lead it again. A second tester found that our first fix forgot that once the host was back with a new disk. Nor is one that asks for the group itself, once disks have forgotten together. All hosts are then asked, as for any unknown group.

## Test

`a_match_whose_three_disks_are_gone_is_denied_once_that_is_accepted`.

## Cost

None.
