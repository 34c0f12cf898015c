# A gateway with a removed host's id made the cell wait for that host again

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

Two of five hosts were removed, and their machines came back as gateways with the same ids. An unknown match then got a 503 for ever, though `health` passed. After a power cut every group waited for those hosts,
and `accept-loss` refused, since they were gateways.

## Cause

A gateway's entry took the place of the host's tombstone. The register still named the host, and nothing said any more that it had been removed.

## Fix

A gateway that takes a host's id says so in its entry, as does any gateway that takes the id from it. Such an entry counts as the host's tombstone, and is never forgotten.
Like any tombstone it overrides a `peer` flag that still names the host, which a second tester found missing.

## Test

`a_host_stays_removed_whatever_becomes_of_a_gateway_with_its_id`, `a_flag_that_names_a_removed_host_does_not_make_a_host_of_the_gateway_with_its_id`.

## Cost

A member's entry has one more field.
