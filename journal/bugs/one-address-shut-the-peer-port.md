# One address could keep a distant server off the peer port

**State:** fixed. **Found by:** an independent review (G8).

## How it showed

1,500 idle connections a second from one address kept a gateway that was 80 ms away out for the whole 20 s.

## Cause

The oldest handshake made way, whoever's it was.

## Fix

The oldest of the address that has the most makes way, as at the other ports.

## Test

`a_flood_from_one_address_displaces_no_other_addresss_handshake`.

## Cost

None.
