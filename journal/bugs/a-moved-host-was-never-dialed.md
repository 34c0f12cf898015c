# A host that was moved to another address was never dialed again

**State:** fixed. **Found by:** the check of the promises (N7).

## How it showed

A host was stopped, and started on another machine with the same id, as the runbook says. The others went on dialing the address in their `peer` lists. Its groups
stayed a replica short, and after a second move every match stood still.

## Cause

A `--peer` flag always prevailed over the address that a host advertises, since behind a NAT only the flag's may work.

## Fix

A process that takes its id over from another address says so in its entry, and its successors keep that. Such a host is dialed at both addresses in turn.

## Test

`a_host_that_has_moved_is_found_though_the_flags_name_its_old_address`.

## Cost

A node's entry has a new field. Until the flags are corrected, a first connection to such a host can take two attempts more.
