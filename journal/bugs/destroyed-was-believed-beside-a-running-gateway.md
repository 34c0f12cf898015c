# `destroyed` was accepted for a machine that other hosts were in contact with

**Found by:** an independent test of suspicions.

## How it showed

Host 1 could not reach a gateway that hosts 2 and 3 were serving. At host 1, `destroyed` for its machine exited with 0. `remove` had the same fault.

## Cause

The hosts' cores report only on hosts, so a gateway was judged by the asked host's own call.

## Fix

If a gateway on that machine does not answer, every other host is asked to call it. Their lists of members would not do: those are up to five seconds old, so a true report would be refused.

## What it costs

Such a command takes up to 2 s longer.

## Test

`a_gateway_that_only_other_hosts_can_call_is_not_taken_for_stopped`.
