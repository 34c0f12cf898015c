# The example referee skipped matches and forfeits

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

`referee.rs` gave no ruling on a match with an open seat, and did not name a quitter whose seat had been assigned.

## Cause

It wanted a player in every seat, and read only the ruling's sets of seats.

## Fix

One named player makes a match ranked, and the former occupants are named.

## Test

`the_referee_rules_beside_an_open_seat_and_names_a_quitter_who_was_replaced`.

## Cost

None.
