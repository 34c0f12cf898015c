# After 1,024 removed nodes, no node could join a cell again

**State:** fixed. **Found by:** an independent review (L17).

## How it showed

Gateways came and went with fresh ids, as under an autoscaler. A new host then never became a member, and `admin
add` reported success.

## Cause

Tombstones counted against the limit on entries, and were kept for ever.

## Fix

Only present members count. Each removal gets a version above all earlier ones, and every node keeps the 256 latest
tombstones of gateways, so all agree without a clock. Older ones are deleted from etcd too. `add` fails if the node
was not taken in.

## Test

`any_number_of_gateways_can_come_and_go`.

## Cost

A node that was away during 256 removals can bring an old gateway back as a dead member, which must then be removed
again.
