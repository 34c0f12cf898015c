# A lost key group was replaced without a word

**Found by:** an independent test of the limits that the journal admitted.

## How it showed

The three machines of the key group were reported as destroyed, in a cell of seven. `health` passed, and every retried create made a second match.

## Cause

A new key group waited for `init` only if two disks were in doubt. A host whose loss is accepted is in no doubt.

## Fix

Such hosts count too. The keys cannot be recovered, so creates that have a key get a 503 until an operator runs `init`.

Two older stories had relied on the unasked replacement to set their scenes, and now give `init`: `no_second_directory_is_founded_when_its_hosts_are_the_last_to_boot` and `a_late_proposal_replaces_no_key_group_that_is_in_use`.

## What it costs

Keyed creates wait for an operator after that loss. No format changes.

## Test

`a_key_group_whose_hosts_are_all_lost_is_replaced_only_by_an_init`.
