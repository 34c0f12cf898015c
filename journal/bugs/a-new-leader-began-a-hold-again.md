# A new leader began a hold again

**State:** fixed. **Found by:** an independent test of holds on real hosts.

## How it showed

With one seat away and the leader restarted every 20 s, a match was still held after two minutes.

## Cause

A hold's timers were only in the leader's memory.

## Fix

The leader logs the time that has passed every 2 s, and its successor counts on from there.

## Test

`changes_of_leader_do_not_prolong_a_hold`.

## Cost

One small entry for each held room every 2 s, in format 3.
