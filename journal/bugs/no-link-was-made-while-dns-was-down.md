# While DNS was down, no link between servers could be made again

**State:** fixed. **Found by:** an independent review (D2).

## How it showed

Hosts were advertised by name. The name server died, and the network then blinked for 4 s. No turn came until the
names resolved again.

## Cause

Every attempt to connect resolved the name afresh, and kept nothing.

## Fix

The dialer of peer connections, and the HTTP clients for other nodes and for etcd, wait 50 ms for a lookup and then
use the last answer. The hellos and the headers of a call already catch an address that has gone to another process.

The answers are also saved in the data directory, since a host that restarted during the outage could not rejoin.

## Test

`a_host_whose_name_no_longer_resolves_is_dialed_at_its_last_address`,
`a_name_keeps_its_last_address_and_has_one_lookup_while_the_name_server_is_down`,
`hosts_that_restart_while_the_name_server_is_down_find_each_other`.

## Cost

With a slow name server, one attempt goes to the old address of a host that has moved. There is a new file, `addresses`. A node
needs DNS for a name that it has never resolved, or if it has no data directory.
