# `drain` counted on hosts that could save no turn

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

In a cell of three, `drain` succeeded and every match then stood still. One of the other hosts was out of room, or those two could not hear each other.

## Cause

It counted each replica that was not behind.

## Fix

Two of the replicas that stay must have room, and hear each other.

## Test

`a_host_is_not_drained_if_the_two_that_stay_could_save_no_turn`.

## Cost

One more field in a host's report.
