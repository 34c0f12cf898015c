# `health` passed though only one host could reach the bucket

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

Two of three hosts lost their way to the bucket while they ran. `health` said that any host could go. Without the third, no replay could be read.

## Cause

A host that had once found the bucket right reported nothing when it could no longer read it.

## Fix

It reports that if another host can read the bucket. It has one of them look again first, since an outage for all is still no reason to fail.

## Test

`health_fails_while_only_some_hosts_reach_the_bucket`.

## Cost

One more call and one more read in each round of a host that cannot read the bucket.
