# A seal forgot keys that a disk had

**State:** fixed. **Found by:** an independent test of seals on real hosts.

## How it showed

Two disks of the key group were lost, and it was sealed. All ten retries of earlier creates then made a second match, though the third disk had their keys.

## Cause

A sealed replica looked after matches only, and the next key group began empty.

## Fix

The replica stays until the next key group has logged its keys, in batches. Its host's status says so meanwhile, and no host takes a call about keys.
A replica that returns later adds the keys that have not been tied since.

## Test

`a_sealed_key_groups_last_disk_hands_its_keys_on_before_any_is_claimed_again`.

## Cost

Creates with keys get a 503 for about 0.1 s more for every 1,500 keys. If that host dies meanwhile, they wait for it or for `accept-loss`. It needs format 3.
