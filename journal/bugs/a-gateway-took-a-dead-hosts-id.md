# A gateway could take a dead host's id

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

A gateway was started with the id of a host that was down, and the cell accepted it. The host was then no longer in the list of hosts, whose disks the cell waits for before it denies
a match. `admin remove` checks nothing about a gateway, and `accept-loss` refuses one.

## Cause

Any process could take the id of one that did not answer, whatever their roles.

## Fix

A gateway exits with status 3, and says why, unless that host has been removed. After that, `health` no longer says for ever that the gateway has been given up.

## Test

`a_gateway_takes_a_dead_hosts_id_only_once_that_host_is_removed`.

## Cost

To turn a host into a gateway with the same id, remove it first.
