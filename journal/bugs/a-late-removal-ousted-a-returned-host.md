# A removal that was held up ousted a host that had returned

**Found by:** the control plane's simulation.

## How it showed

`remove 4` passed its checks while host 4 was down. Host 4 restarted, and a new group took it as a voter. The order then arrived, and removed it. The group replaced it, and lost nothing.

## Cause

An order names the version of the latest decision about its host, and a restart is no decision.

## Fix

A host refuses the order while it hears that host, unless that has been given up, as one is that is being decommissioned. The order can still take effect at a host that is cut off from the one that has returned. That costs its groups one replica, as a dead disk does.

## Test

`a_removal_that_is_held_up_until_its_host_is_back_in_service_is_refused`.
