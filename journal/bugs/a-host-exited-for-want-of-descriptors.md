# A node exited if it ran out of descriptors while it started

**State:** fixed. **Found by:** an independent test.

## How it showed

It exited with status 2.

## Cause

Every error during the start was final.

## Fix

After that error the process replaces itself, pauses for a second and starts again. To retry within the process would have left the parts that had already started running. Signals are blocked across the `exec`, so a SIGTERM still gives status 0.

At first it ran its own file again, and a review showed that it hung if an upgrade had replaced that. It now repeats its command line. `a_host_that_is_short_of_descriptors_starts_though_its_program_is_replaced_meanwhile` failed before.

## Test

`a_host_that_runs_out_of_descriptors_while_it_starts_keeps_running` and `a_host_starts_by_itself_once_a_shortage_of_descriptors_is_over`.

## Cost

A node whose limit is too low for good logs an error each second, and never becomes ready. A process that lacks even the few descriptors for loading itself and handling signals still exits.
