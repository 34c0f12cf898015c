# Behind a NAT that does not reflect, a host's edge could not reach its own host

**State:** fixed. **Found by:** an independent review (D6).

## How it showed

Each pass lists the leader's own edge first, and that was the one edge that could not serve the match. A planned
stop left gaps of a second, and `health` passed.

## Cause

The edge dialled its own host at the advertised address.

## Fix

It dials the address that the host has bound, or loopback if that is a wildcard.

## Test

`a_hosts_edge_reaches_it_although_its_advertised_address_does_not_lead_back`.

## Cost

None.
