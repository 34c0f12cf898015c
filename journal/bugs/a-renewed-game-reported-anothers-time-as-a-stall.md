# A renewed game reported another's time in its seat as a stall

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

A second game had a seat for 20 s, and the first took it back with `renew`. The timeline listed a stall of 20 s, and a rough minute.

## Cause

A session kept the time of its last turn when it failed, and when its seat was assigned anew.

## Fix

Both SDKs stop that clock then. The next live turn starts it again, as for a new client.

## Test

`the_time_in_which_the_seat_was_anothers_is_no_stall`, and its twin in `web/test/smoothness.test.ts`.

## Cost

A game that fails for an expired pass does not report its wait for a new one either.
