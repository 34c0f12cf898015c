# Rotating the datagram key by the runbook locked games out of UDP

**State:** fixed. **Found by:** an independent review (L13).

## How it showed

The runbook says to ship `trust.pem` between `add` and `use`. After `retire`, no game with that file got in over
UDP.

## Cause

`trust.pem` named the first key of `datagram.keys`, which after `add` is still the old one.

## Fix

It names the newest key from `add` on. Servers accept that key from then.

## Test

`secrets_are_accepted_before_they_are_used_and_until_they_are_retired`.

## Cost

None.
