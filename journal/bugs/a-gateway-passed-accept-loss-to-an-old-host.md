# An upgraded gateway passed `accept-loss` to a host of format 1

**State:** fixed. **Found by:** an independent test of the operator's tools, whose fix left this path.

## How it showed

In reading the code. Such a host obeys by letting a group go on without turns that it may have saved.

## Cause

Only the host that carries out the command checked formats. A gateway, or a node of another cell, forwarded it to any host.

## Fix

`Rpc::needs` names the format that both ends must speak. `accept-loss` and `accept-damage` need format 2, and otherwise get a 409.

## Test

`no_acceptance_of_a_loss_is_forwarded_to_a_host_of_format_1`.

## Cost

While either end speaks only format 1, these commands must be given at an upgraded host of the cell.
