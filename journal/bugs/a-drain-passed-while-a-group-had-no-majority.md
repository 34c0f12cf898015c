# `drain --wait` stopped waiting when a second host paused

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

The command rightly waited beside a dead host. The third host paused for 4 s, and the command exited with 0. Stopping the drained host then stopped every match.

## Cause

A group objected only while it had a majority.

## Fix

It objects unless it has stopped for good, or keeps a majority without the host.

## Test

`a_host_is_not_drained_while_its_groups_have_no_majority_even_with_it`.
Two tests of the feed had set their scenes with such drains. They now skip the check with the fault switch `unchecked_drains`, since a SIGTERM still leads to that state.

## Cost

A drain also waits while both of a group's other hosts are down. A SIGTERM still stops the host.
