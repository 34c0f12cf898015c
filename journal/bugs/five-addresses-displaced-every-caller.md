# Five addresses could displace every distant caller of the API

**State:** fixed. **Found by:** an independent review (G5).

## How it showed

None of 30 calls from 80 ms away was answered. That took 3,000 idle connections a second, or 50 with a key whose requests withheld their bodies.

## Cause

An earlier fix counted addresses with up to a quarter of the places as equal. And connections that were being served went last, so once they held
every place each newcomer was the next to go.

## Fix

Addresses count as equal up to eight places. Connections that are served beyond their keys' shares must leave a quarter of the places to newcomers.

## Test

`a_flood_from_a_few_addresses_displaces_no_other_caller`, `requests_beyond_a_keys_share_leave_places_for_newcomers`.

## Cost

A key that is far beyond its share of connections has a quarter fewer requests served at once.
