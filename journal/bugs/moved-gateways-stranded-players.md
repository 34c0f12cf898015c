# Gateways that came back at new addresses stranded their players

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

Two gateways restarted in turn at new addresses, or under new ids. When one then crashed, none of its players found the other.

## Cause

A stopped gateway leaves the cell. In that gap an edge counted the hosts, though they offered other transports, told its clients of those, and forgot that anything had gone. A lone replacement with a new id was never announced.

## Fix

Each transport is judged by itself. An edge remembers what it last told its clients. It announces a lone edge that they may not know, and any new one while they have been told of fewer than two.

## Test

`clients_are_told_once_of_each_gateway_that_takes_the_place_of_their_only_other`.

## Cost

Among three gateways, a restart now moves the other two's clients, once when it leaves and once when it is back. A move costs no turn.
